#include "plan/monotone_chain.h"

#include <cfloat>
#include <cmath>

#include "plan/expression_traits.h"

namespace tercet {

std::optional<double> GetFiniteConstant(const ExpressionPtr& expression) {
  const auto* value = IsConstant(expression) && expression->type == kDoubleType
                          ? std::get_if<double>(&expression->value)
                          : nullptr;
  return value != nullptr && std::isfinite(*value) ? std::optional(*value) : std::nullopt;
}

ExpressionPtr FindMonotoneOperand(const ExpressionPtr& expression) {
  const std::vector<ExpressionPtr>& operands = expression->arguments;
  if (expression->type != kDoubleType) return nullptr;
  if (operands.size() == 1 &&
      IsCallOf(expression, {Function::kFloor, Function::kCeil, Function::kTrunc, Function::kRound}))
    return operands[0];
  if (operands.size() != 2) return nullptr;
  if (IsCallOf(expression, {Function::kRound})) {
    const auto* digit_count = IsConstant(operands[1]) ? std::get_if<BigInt>(&operands[1]->value) : nullptr;
    return digit_count != nullptr && *digit_count >= 0 && *digit_count <= DBL_DIG ? operands[0] : nullptr;
  }
  const std::optional<double> left = GetFiniteConstant(operands[0]);
  const std::optional<double> right = GetFiniteConstant(operands[1]);
  if ((right && IsCallOf(expression, {Function::kAdd, Function::kSubtract})) ||
      (right > 0.0 && IsCallOf(expression, {Function::kMultiply, Function::kDivide})))
    return operands[0];
  if ((left && IsCallOf(expression, {Function::kAdd})) ||
      (left > 0.0 && IsCallOf(expression, {Function::kMultiply})))
    return operands[1];
  return nullptr;
}

ExpressionPtr StripMonotoneSteps(ExpressionPtr expression) {
  while (ExpressionPtr operand = FindMonotoneOperand(expression)) expression = std::move(operand);
  return expression;
}

double EvaluateMonotoneSteps(const ExpressionPtr& expression, const ExpressionPtr& operand, double value) {
  if (expression == operand) return value;
  if (const std::optional<double> constant = GetFiniteConstant(expression)) return *constant;
  // `volatile` keeps the C++ compiler from fusing a product and a sum into one rounding.
  const volatile double left = EvaluateMonotoneSteps(expression->arguments.front(), operand, value);
  const Function function = expression->function;
  if (function == Function::kFloor) return std::floor(left);
  if (function == Function::kCeil) return std::ceil(left);
  if (function == Function::kTrunc) return std::trunc(left);
  if (function == Function::kRound) {
    const size_t digit_count =
        expression->arguments.size() == 1 ? 0 : std::get<BigInt>(expression->arguments[1]->value).get_ui();
    const double factor = GetPowerOfTen(digit_count).get_d();
    const double rounded = std::round(left * factor) / factor;
    return std::isfinite(rounded) ? rounded : left;
  }
  const volatile double right = EvaluateMonotoneSteps(expression->arguments.back(), operand, value);
  if (function == Function::kAdd) return left + right;
  if (function == Function::kSubtract) return left - right;
  return function == Function::kMultiply ? left * right : left / right;
}

}  // namespace tercet
