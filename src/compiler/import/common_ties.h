// DuckDB passes the rows of a group to all calls in one order, so first(a) and first(b) come from one row,
// and list(a) is parallel to list(b). Calls with the same ORDER BY therefore break their ties by the values
// of all.
#pragma once

#include "compiler/import/expression_importer.h"
#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// For each of the aggregate `calls` over `input` and `groups`, the keys that complete its order. The values
// of `unread_calls` are no keys, so they are not evaluated.
std::vector<std::vector<SortKey>> ListCommonTieBreakers(PlanAnalyzer& analyzer, const Relation& input,
                                                        const std::vector<ExpressionPtr>& groups,
                                                        const Json& calls,
                                                        const std::set<const Json*>& unread_calls,
                                                        const ExpressionImporter& importer);

}  // namespace tercet::importer
