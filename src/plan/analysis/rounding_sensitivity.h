// Finds the values in which a rounding error can change an answer by more than the tolerance of a DOUBLE
// (I9).
#pragma once

#include <functional>

#include "plan/plan.h"

namespace tercet {

// Calls `visit` on each sensitive subexpression in the operators of `root`. A value is sensitive if it
// reaches a comparison, a key, an order, a cast, a rounding or a difference. It is insensitive if it reaches
// the outputs only through products, quotients, roots, selections and aggregates of those kinds.
void VisitRoundingSensitiveExpressions(
    const PlanPtr& root,
    const std::function<void(const PlanPtr& node, const ExpressionPtr& expression)>& visit);

// The sensitive columns of all nodes of `root`.
ColumnSet FindRoundingSensitiveColumns(const PlanPtr& root);

}  // namespace tercet
