// A count over one owner's rows, of which the owner publishes an upper bound (docs/size_disclosure.md).
#pragma once

#include <string>
#include <vector>

#include "catalog/size_bound.h"
#include "plan/properties.h"

namespace tercet {

struct SizeStatistic {
  SizeKind kind = SizeKind::kRowCount;
  PlanPtr relation;                // of Placement::kLocal
  std::vector<ExpressionPtr> key;  // over the columns of `relation`; empty for kRowCount
  // The key of Catalog::size_bounds: the relation's signature, the kind and the sorted names of `key`,
  // separated by slashes.
  std::string id;
};

SizeStatistic MakeSizeStatistic(SizeKind kind, const PlanPtr& relation, const std::vector<ExpressionPtr>& key,
                                PlanAnalyzer& analyzer);

// A published statistic of one relation. `bounds`, by owner, points into the catalog.
struct PublishedStatistic {
  SizeKind kind = SizeKind::kRowCount;
  std::vector<std::string> key_names;
  const std::map<std::string, uint64_t>* bounds = nullptr;
};
std::vector<PublishedStatistic> ListPublishedStatistics(const PlanPtr& relation, PlanAnalyzer& analyzer);

// The expressions of `key` that input `input` of `node` determines, over that input's columns.
std::vector<ExpressionPtr> MapKeyToInput(const PlanPtr& node, size_t input,
                                         const std::vector<ExpressionPtr>& key);
// Local inputs of the local `node` that together have at least its rows for each value of `key`. Empty if
// there are none.
std::vector<size_t> ListUnrepeatedInputs(const PlanPtr& node, const std::vector<ExpressionPtr>& key,
                                         PlanAnalyzer& analyzer);

// The rows of `statistic.relation`, with one column per expression of `statistic.key`.
PlanPtr ProjectKey(const SizeStatistic& statistic);

// The bound of `statistic` at `owner` that follows from the catalog of `analyzer`.
uint64_t DeriveSizeBound(const SizeStatistic& statistic, const std::string& owner, PlanAnalyzer& analyzer);

// A local plan of one row and one BIGINT column: the statistic, or NULL for zero. A row on which a filter
// raises an error counts as selected, so that a bound does not disclose the error (I6).
PlanPtr BuildMeasurementPlan(const SizeStatistic& statistic);

// One line, such as "distinct (loans.borrower_id) of loans where loans.amount > 100".
std::string DescribeSizeStatistic(const SizeStatistic& statistic, const Federation& federation);

}  // namespace tercet
