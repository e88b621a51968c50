// DOUBLE functions of one operand that never reverse an order, rounding included, and that keep NaN.
#pragma once

#include <optional>

#include "plan/expression.h"

namespace tercet {

// Up to this scale, DuckDB's cast of a DECIMAL to DOUBLE never reverses an order.
inline constexpr int kMaxMonotoneCastScale = 9;

// The value of a DOUBLE constant that is finite.
std::optional<double> GetFiniteConstant(const ExpressionPtr& expression);

// The x of x + c, x - c, of x * c and x / c for c > 0, and of floor, ceil, trunc or round of x. Else null.
ExpressionPtr FindMonotoneOperand(const ExpressionPtr& expression);
// What remains of `expression` after all such steps are removed.
ExpressionPtr StripMonotoneSteps(ExpressionPtr expression);
// The value of `expression` where its subexpression `operand`, which such steps lead to, has `value`.
double EvaluateMonotoneSteps(const ExpressionPtr& expression, const ExpressionPtr& operand, double value);

}  // namespace tercet
