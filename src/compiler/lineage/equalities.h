// Finds the operands that a condition equates.
#pragma once

#include <utility>
#include <vector>

#include "plan/expression.h"

namespace tercet::lineage {

using OperandPairs = std::vector<std::pair<ExpressionPtr, ExpressionPtr>>;

// The operands of each conjunct `a = b`, and of each pair `a <= b AND a >= b`.
OperandPairs ListEqualities(const ExpressionPtr& condition);
// The operands of each equality at any depth of `expression`, such as under OR, in an IN list or in a CASE,
// and of each `a - b = c`.
OperandPairs ListPartialEqualities(const ExpressionPtr& expression);
// The operands that `condition` equates with a literal.
std::vector<ExpressionPtr> ListFixedOperands(const ExpressionPtr& condition);

}  // namespace tercet::lineage
