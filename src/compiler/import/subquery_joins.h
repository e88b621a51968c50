// Joins subqueries to their outer rows with the join types of plan/plan.h.
#pragma once

#include <optional>
#include <vector>

#include "compiler/import/correlation.h"

namespace tercet::importer {

struct Subquery {
  Relation outer;
  Relation inner;  // contains the placeholders of `domain`
  CorrelationDomain domain;
  std::vector<ExpressionPtr> keys;         // outer IS NOT DISTINCT FROM inner, for each value of `domain`
  std::vector<ExpressionPtr> comparisons;  // of IN, ANY or LATERAL ... ON; the first argument reads `outer`
};

// EXISTS, IN or ANY. Outputs the outer columns, then the three-valued result. If the caller will keep only
// the rows whose result equals `required`, this may drop the others, with semi and anti joins.
Relation BuildMarkJoin(PlanBuilder& builder, const Subquery& subquery, std::optional<bool> required);

// LATERAL, where `type` is kInner or kLeft. Outputs the outer columns, then the inner columns.
Relation BuildLateralJoin(PlanBuilder& builder, const Subquery& subquery, JoinType type);

// A correlated scalar subquery, with the outputs of a left join. Unless it provably has at most one row, its
// values raise an error, through the function `error`, for an outer row that has several.
Relation BuildScalarJoin(PlanBuilder& builder, const Subquery& subquery);

// An uncorrelated scalar subquery: one row with `value` of the row of `plan`, with NULL if `plan` is empty,
// and with an error as above if it has several rows.
Relation BuildScalarValue(PlanBuilder& builder, const PlanPtr& plan, const ExpressionPtr& value);

}  // namespace tercet::importer
