// Arithmetic on the unscaled integers of exact types. Results widen instead of overflowing, their ranges
// follow by interval arithmetic, and they are NULL where an operand is NULL.
#pragma once

#include <utility>
#include <vector>

#include "mpc/circuits/division_circuits.h"
#include "secure/value_operations.h"

namespace tercet {

SecretValue MakeInteger(const BigInt& value);
// Bounds for all integers of `range`, with a domain if they are few.
ValueBounds MakeRangeBounds(const Range& range);

// offset + the sum of coefficient * value. Local for arithmetic operands.
SecretValue CombineLinear(const RowOperations& rows, const std::vector<std::pair<BigInt, SecretValue>>& terms,
                          const SqlType& type, const BigInt& offset = 0);
SecretValue MultiplyValues(const RowOperations& rows, const SecretValue& left, const SecretValue& right,
                           const SqlType& type);
// `value` over the positive `divisor`.
SecretValue DivideValue(const RowOperations& rows, const SecretValue& value, const BigInt& divisor,
                        Rounding rounding, const SqlType& type);
// value * 10^exponent.
SecretValue RescaleValue(const RowOperations& rows, const SecretValue& value, int exponent, Rounding rounding,
                         const SqlType& type);

struct DivisionResult {
  SecretValue quotient;   // rounded toward zero
  SecretValue remainder;  // with the sign of the dividend
};

// Both results are NULL where `divisor` is zero. The result that is not used costs nothing.
DivisionResult DivideValues(const RowOperations& rows, const SecretValue& dividend,
                            const SecretValue& divisor, const SqlType& type);

// `value`, which lies in `range` in every row that matters, with bounds that say so.
SecretValue NarrowValue(const RowOperations& rows, const SecretValue& value, const Range& range);
// Holds where `value` lies in `range`; arbitrary where it is NULL.
Condition TestInRange(const RowOperations& rows, const SecretValue& value, const Range& range);

// The integer `value` in arithmetic form only. With many rows, the conversion's adder is only as wide as
// `value`, whatever ring the result needs.
SecretValue ConvertNarrowValue(const RowOperations& rows, const SecretValue& value);

}  // namespace tercet
