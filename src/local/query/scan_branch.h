// A normal form of plans that filter and project one table, after joins that several queries may share.
#pragma once

#include <optional>
#include <vector>

#include "local/query/size_estimator.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {

// The rows Project(outputs)(Filter(conjuncts)(source)).
struct ScanBranch {
  // A scan of all columns of one table. Then joins on equal columns: inner joins with public tables, and semi
  // and anti joins with a filtered table. Its ColumnIds are its column positions, so that the expressions of
  // branches with equal sources are comparable.
  PlanPtr source;
  std::vector<ExpressionPtr> conjuncts;
  std::vector<ExpressionPtr> outputs;
};

// `later` are the conjuncts of an operator above those of `conjuncts`. One that can raise an error stays
// guarded by these, in whichever order the members of a shared scan are evaluated.
void AppendConjuncts(std::vector<ExpressionPtr>& conjuncts, const std::vector<ExpressionPtr>& later);

// std::nullopt if `plan` has another form.
std::optional<ScanBranch> FlattenScan(const Federation& federation, const PlanPtr& plan);

// Maps the columns of `plan` to the outputs of its `branch`.
Substitution GetBranchOutputs(const PlanPtr& plan, const ScanBranch& branch);

// True if the last join of `source` keeps each row of its left input exactly once, because it looks up a NOT
// NULL column in the unique column of a public table that is its domain.
bool IsLosslessLookup(const OwnerData& data, const PlanPtr& source);

}  // namespace tercet
