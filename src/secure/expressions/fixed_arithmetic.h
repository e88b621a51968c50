// Fixed-point numbers on arithmetic shares. Sums and products are exact, and widen the fraction.
#pragma once

#include <vector>

#include "secure/value_operations.h"

namespace tercet {

struct FixedValue {
  SecretValue integer;
  int fraction_width = 0;
};

FixedValue MakeFixedConstant(const BigInt& integer, int fraction_width = 0);

class FixedArithmetic {
 public:
  explicit FixedArithmetic(const RowOperations& rows) : rows_(rows) {}

  FixedValue ConvertPlanes(ValueId planes, int fraction_width, bool is_signed = false) const;
  // left + coefficient * right.
  FixedValue Add(const FixedValue& left, const FixedValue& right, int coefficient = 1) const;
  FixedValue Multiply(const FixedValue& left, const FixedValue& right) const;
  // Rounds down to at most `fraction_width` bits, for about 8 bits per dropped bit and 3 words.
  FixedValue Truncate(FixedValue value, int fraction_width) const;
  // `value`, whose magnitude is at most 2^exponent in every row that matters.
  FixedValue Narrow(FixedValue value, int exponent) const;
  // By Horner's rule, for an `argument` of magnitude at most 2^exponent < 1. The result is within about one
  // unit of the fraction width of the `coefficients`.
  FixedValue EvaluatePolynomial(const std::vector<FixedValue>& coefficients, const FixedValue& argument,
                                int exponent) const;

 private:
  const RowOperations& rows_;
};

}  // namespace tercet
