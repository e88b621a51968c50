#include "secure/expressions/welford.h"

#include "secure/expressions/double_functions.h"
#include "secure/expressions/exact_arithmetic.h"

namespace tercet {

DoubleTerm ComputeWelfordCoMoment(const RowOperations& rows, const SecretValue& row_count,
                                  std::vector<DoubleTerm> values) {
  const ExpressionPtr operand = MakeColumn(0, kDoubleType);
  const auto apply_operator = [&](Function function, const DoubleTerm& left, const DoubleTerm& right) {
    return ApplyDoubleFunction(rows, *MakeFunction(function, {operand, operand}, kDoubleType), {left, right})
        .term;
  };
  for (DoubleTerm& value : values) value.not_null = {};
  DoubleTerm y_mean = values.at(0);
  DoubleTerm x_mean = values.at(1);
  DoubleTerm co_moment = MakeConstantTerm(0);
  if (x_mean.bounds.may_be_nonfinite || y_mean.bounds.may_be_nonfinite) {
    const DoubleTerm product =
        apply_operator(Function::kMultiply, apply_operator(Function::kSubtract, y_mean, y_mean), x_mean);
    co_moment = apply_operator(Function::kAdd, product, co_moment);
  }
  SecretValue result = PackDoubleTerm(rows, co_moment);
  for (size_t index = 1; 2 * index < values.size(); ++index) {
    const DoubleTerm count = MakeConstantTerm(static_cast<double>(index + 1));
    const DoubleTerm y_distance = apply_operator(Function::kSubtract, values[2 * index], y_mean);
    const DoubleTerm x_distance = apply_operator(Function::kSubtract, values[2 * index + 1], x_mean);
    y_mean = apply_operator(Function::kAdd, y_mean, apply_operator(Function::kDivide, y_distance, count));
    x_mean = apply_operator(Function::kAdd, x_mean, apply_operator(Function::kDivide, x_distance, count));
    const DoubleTerm y_deviation = apply_operator(Function::kSubtract, values[2 * index], y_mean);
    co_moment = apply_operator(Function::kAdd, co_moment,
                               apply_operator(Function::kMultiply, y_deviation, x_distance));
    const Condition has_row = rows.TestLessValues(MakeInteger(index), row_count);
    result = rows.Select(has_row, PackDoubleTerm(rows, co_moment), result);
  }
  return UnpackDoubleTerm(rows, result);
}

}  // namespace tercet
