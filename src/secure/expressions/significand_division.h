// Correctly rounded division of floating-point significands on arithmetic shares. Opens nothing.
//
// A table and one cubic step give 28 bits of the divisor's reciprocal. Long division then produces up to 28
// quotient bits per step, and keeps an exact remainder, whose last sign decides the rounding. The truncations
// in between are approximate, but the result does not depend on their errors. For binary64, no ring exceeds
// 64 bits.
#pragma once

#include "secure/value_operations.h"

namespace tercet {

struct SignificandQuotient {
  Condition is_doubled;   // the dividend was below the divisor, and was doubled first
  SecretValue quotient;   // the integer nearest to dividend * 2^(precision - 1) / divisor; there are no ties
  SecretValue remainder;  // dividend * 2^(precision - 1) - quotient * divisor
};

// Both operands and the quotient lie in [2^(precision - 1), 2^precision]. `precision` is 53 to 77.
SignificandQuotient DivideSignificands(const RowOperations& rows, const SecretValue& dividend,
                                       const SecretValue& divisor, size_t precision);

}  // namespace tercet
