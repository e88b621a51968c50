#include "secure/expressions/fixed_arithmetic.h"

#include <algorithm>

#include "mpc/planning/quotient.h"
#include "secure/expressions/exact_arithmetic.h"

namespace tercet {

FixedValue MakeFixedConstant(const BigInt& integer, int fraction_width) {
  return {MakeInteger(integer), fraction_width};
}

FixedValue FixedArithmetic::ConvertPlanes(ValueId planes, int fraction_width, bool is_signed) const {
  const BigInt count = GetPowerOfTwo(rows_.GetBuilder().GetBitWidth(planes));
  const BigInt minimum = is_signed ? BigInt(-count / 2) : BigInt(0);
  return {
      ConvertNarrowValue(
          rows_, {.type = kHugeintType, .bounds = {.range = {minimum, minimum + count - 1}}, .bits = planes}),
      fraction_width};
}

FixedValue FixedArithmetic::Add(const FixedValue& left, const FixedValue& right, int coefficient) const {
  const int width = std::max(left.fraction_width, right.fraction_width);
  return {CombineLinear(rows_,
                        {{GetPowerOfTwo(width - left.fraction_width), left.integer},
                         {coefficient * GetPowerOfTwo(width - right.fraction_width), right.integer}},
                        kHugeintType),
          width};
}

FixedValue FixedArithmetic::Multiply(const FixedValue& left, const FixedValue& right) const {
  return {MultiplyValues(rows_, left.integer, right.integer, kHugeintType),
          left.fraction_width + right.fraction_width};
}

FixedValue FixedArithmetic::Truncate(FixedValue value, int fraction_width) const {
  constexpr int kMaxShift = 63;  // of AddQuotient's divisor
  while (value.fraction_width > fraction_width) {
    const int shift = std::min(value.fraction_width - fraction_width, kMaxShift);
    const Range& range = value.integer.bounds.range;
    value = {SimplifyValue({.type = kHugeintType,
                            .bounds = {.range = {range.minimum >> shift, range.maximum >> shift}},
                            .arithmetic = AddQuotient(rows_.GetBuilder(), rows_.GetArithmetic(value.integer),
                                                      range, uint64_t{1} << shift)}),
             value.fraction_width - shift};
  }
  return value;
}

FixedValue FixedArithmetic::Narrow(FixedValue value, int exponent) const {
  const BigInt limit = GetPowerOfTwo(value.fraction_width + exponent);
  value.integer = NarrowValue(rows_, value.integer, {-limit, limit});
  return value;
}

FixedValue FixedArithmetic::EvaluatePolynomial(const std::vector<FixedValue>& coefficients,
                                               const FixedValue& argument, int exponent) const {
  FixedValue sum = MakeFixedConstant(0);
  for (int degree = static_cast<int>(coefficients.size()); degree-- > 0;) {
    const int width = std::max(coefficients[degree].fraction_width + degree * exponent, 0);
    const FixedValue product = Truncate(Multiply(sum, argument), width);
    sum = Add(product, Truncate(coefficients[degree], width));
  }
  return sum;
}

}  // namespace tercet
