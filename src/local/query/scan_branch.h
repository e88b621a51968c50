// Recognizes plans that are filters and projections of one private table and its public lookup tables.
#pragma once

#include <optional>
#include <vector>

#include "catalog/federation.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {

// The rows Project(outputs)(Filter(conjuncts)(source)).
struct ScanBranch {
  // A scan of all columns of one table, then inner equi-joins with scans of public tables. Its ColumnIds are
  // its column positions, so that the expressions of branches with equal sources are comparable.
  PlanPtr source;
  bool is_public = false;
  std::vector<ExpressionPtr> conjuncts;
  std::vector<ExpressionPtr> outputs;
};

// Branches whose UNION ALL is `plan`, or std::nullopt if `plan` has another form.
std::optional<std::vector<ScanBranch>> FlattenScans(const Federation& federation, const PlanPtr& plan);

// Maps the columns of `plan` to the outputs of one of its branches.
Substitution GetBranchOutputs(const PlanPtr& plan, const ScanBranch& branch);

}  // namespace tercet
