// Writes integer formulas on dates as expressions, in the notation of C++.
#pragma once

#include "plan/expression.h"

namespace tercet {

// A BIGINT expression. Division truncates toward zero.
struct IntegerFormula {
  explicit(false) IntegerFormula(int64_t value) : expression(MakeConstant(BigInt(value), kBigintType)) {}
  explicit(false) IntegerFormula(const ExpressionPtr& value) : expression(MakeCast(value, kBigintType)) {}

  ExpressionPtr expression;
};

inline IntegerFormula ApplyOperator(Function function, const IntegerFormula& left,
                                    const IntegerFormula& right) {
  return MakeFunction(function, {left.expression, right.expression}, kBigintType);
}
inline IntegerFormula operator+(const IntegerFormula& left, const IntegerFormula& right) {
  return ApplyOperator(Function::kAdd, left, right);
}
inline IntegerFormula operator-(const IntegerFormula& left, const IntegerFormula& right) {
  return ApplyOperator(Function::kSubtract, left, right);
}
inline IntegerFormula operator*(const IntegerFormula& left, const IntegerFormula& right) {
  return ApplyOperator(Function::kMultiply, left, right);
}
inline IntegerFormula operator/(const IntegerFormula& left, const IntegerFormula& right) {
  return ApplyOperator(Function::kIntegerDivide, left, right);
}
inline IntegerFormula operator%(const IntegerFormula& left, const IntegerFormula& right) {
  return ApplyOperator(Function::kModulo, left, right);
}

inline ExpressionPtr CompareFormulas(Function comparison, const IntegerFormula& left,
                                     const IntegerFormula& right) {
  return MakePredicate(comparison, {left.expression, right.expression});
}

// `function`, such as "year", of the DATE or TIMESTAMP `moment`.
inline IntegerFormula ExtractField(Function function, const ExpressionPtr& moment) {
  return MakeFunction(function, {moment}, kBigintType);
}

}  // namespace tercet
