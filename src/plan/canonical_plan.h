// Normal forms of plans, so that equal work is recognized across queries.
#pragma once

#include <string>
#include <vector>

#include "plan/plan.h"

namespace tercet {

// Returns a plan with the rows of `plan` that outputs exactly `required`, in that order, and computes no
// column, aggregate call or window call that they do not need. A node with several parents stays shared.
PlanPtr PruneColumns(const PlanPtr& plan, const std::vector<ColumnId>& required);

// Returns a plan with the same rows and the same output columns by position. Projections are inlined or
// merged, conjuncts and groups are sorted, and ColumnIds are renumbered: address the result's columns by
// position. Two plans that differ only in those respects get equal results.
PlanPtr Canonicalize(const PlanPtr& plan);

// Orders the operands of commutative operations. Terms that can fail keep their order, after the others,
// since earlier terms may guard them.
ExpressionPtr OrderOperands(const ExpressionPtr& original);

// Text that is equal for two plans exactly if they are structurally equal, ColumnIds included. Canonicalize
// the plans first to compare what they compute. It has one indented line per operator.
std::string GetFingerprint(const PlanPtr& plan);
std::string GetFingerprint(const ExpressionPtr& expression);
std::string GetFingerprint(const AggregateCall& call);

}  // namespace tercet
