#include "compiler/lineage/equalities.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

void CollectPartialEqualities(const ExpressionPtr& expression, std::set<ExpressionPtr>& visited,
                              OperandPairs& equalities) {
  if (!visited.insert(expression).second) return;
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  for (const ExpressionPtr& argument : arguments) {
    CollectPartialEqualities(argument, visited, equalities);
    if (!IsCallOf(expression, {Function::kEqual, Function::kIsNotDistinctFrom, Function::kIn})) continue;
    if (argument != arguments[0]) equalities.emplace_back(arguments[0], argument);
    const ExpressionPtr operand = StripLosslessCasts(argument);
    if (IsCallOf(operand, {Function::kSubtract}) && operand->arguments.size() == 2)
      equalities.emplace_back(operand->arguments[0], operand->arguments[1]);
  }
}

}  // namespace

OperandPairs ListEqualities(const ExpressionPtr& condition) {
  OperandPairs equalities;
  std::vector<ExpressionPtr> upper_bounds;
  for (ExpressionPtr conjunct : SplitConjunction(condition)) {
    if (conjunct->arguments.size() != 2) continue;
    if (IsCallOf(conjunct, {Function::kGreaterEqual})) conjunct = MirrorComparison(conjunct);
    const auto is_converse = [&](const ExpressionPtr& other) {
      return AreEqual(other->arguments[0], conjunct->arguments[1]) &&
             AreEqual(other->arguments[1], conjunct->arguments[0]);
    };
    const bool is_bound = IsCallOf(conjunct, {Function::kLessEqual});
    if (IsCallOf(conjunct, {Function::kEqual, Function::kIsNotDistinctFrom, Function::kIn}) ||
        (is_bound && std::ranges::any_of(upper_bounds, is_converse)))
      equalities.emplace_back(conjunct->arguments[0], conjunct->arguments[1]);
    if (is_bound) upper_bounds.push_back(conjunct);
  }
  return equalities;
}

OperandPairs ListPartialEqualities(const ExpressionPtr& expression) {
  std::set<ExpressionPtr> visited;
  OperandPairs equalities;
  CollectPartialEqualities(expression, visited, equalities);
  return equalities;
}

std::vector<ExpressionPtr> ListFixedOperands(const ExpressionPtr& condition) {
  std::vector<ExpressionPtr> operands;
  for (const auto& [left, right] : ListEqualities(condition)) {
    if (GetColumns(right).empty()) operands.push_back(StripLosslessCasts(left));
    if (GetColumns(left).empty()) operands.push_back(StripLosslessCasts(right));
  }
  return operands;
}

}  // namespace tercet::lineage
