// What the filters and inner joins of a plan guarantee about the source rows of each of its rows.
#pragma once

#include <vector>

#include "plan/plan_rewriting.h"
#include "plan/properties.h"

namespace tercet::importer {

// The expressions read the columns of `sources`.
struct RowConstraints {
  std::vector<PlanPtr> sources;  // each contributes one row to each row of the plan
  std::vector<ExpressionPtr> outputs;
  std::vector<ExpressionPtr> conjuncts;
};

RowConstraints CollectRowConstraints(const PlanPtr& plan);

// True if `constraints` exclude the rows in which `value` is NULL.
bool RejectsNull(const RowConstraints& constraints, const ExpressionPtr& value);

// True if output `index` of both plans is a unique key of one table, and no row of it satisfies both.
bool HaveDisjointKeys(const RowConstraints& left, const RowConstraints& right, size_t index,
                      PlanAnalyzer& analyzer);

}  // namespace tercet::importer
