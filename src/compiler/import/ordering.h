// The row order of a plan, which is that of a Sort below any number of Project nodes.
//
// DuckDB also keeps the order of a subquery through filters, UNION ALL, windows without partitions and order,
// and on the probe side of a join. Relation::order carries it through these, up to an operator that depends
// on it.
#pragma once

#include <cstdint>
#include <optional>

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// `relation.plan`, with a Sort by `relation.order` unless it is ordered already.
PlanPtr RestoreOrder(const Relation& relation);
// The relation of `outputs`, which are over `input`. Its plan also outputs the keys of the order of `input`.
Relation ProjectKeepingOrder(PlanBuilder& builder, const Relation& input, std::vector<ExpressionPtr> outputs);
// The relation of all but the last column of `plan`, which numbers the rows in the order of their listing.
Relation MakeListing(PlanPtr plan);
// The UNION ALL of `branches`, whose rows keep their order. Each has an order or at most one row.
Relation ConcatenateInOrder(PlanBuilder& builder, const std::vector<Relation>& branches);
// `listing.plan` with the keys of its order as the first columns, which break the ties of a window first.
PlanPtr MoveOrderKeysFirst(PlanBuilder& builder, const Relation& listing);
// If `relation` is public or has one owner, and a key of its order has a type that cannot be shared, orders
// it by a rank instead.
void RankUnshareableOrder(PlanBuilder& builder, Relation& relation);
// The order of `input`, or none if it cannot affect a call on `value` within each of `groups`.
// `value` may be null.
std::vector<SortKey> GetOrderWithinGroups(PlanAnalyzer& analyzer, const Relation& input,
                                          const std::vector<ExpressionPtr>& groups,
                                          const ExpressionPtr& value);
// Removes the Sort that orders `plan`, unless it has a LIMIT or OFFSET.
PlanPtr RemoveOrder(const PlanPtr& plan);
// Merges LIMIT and OFFSET into the Sort that orders `plan`, or adds a Sort without keys.
PlanPtr ApplyLimit(const PlanPtr& plan, std::optional<uint64_t> limit, uint64_t offset);

}  // namespace tercet::importer
