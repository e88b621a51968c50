// IEEE 754 arithmetic, correctly rounded to nearest even. Operands and result have one precision.
#pragma once

#include "mpc/circuits/float_format.h"

namespace tercet {

// The sign and the flags of the exact result.
Float ClassifyProduct(CircuitBuilder& builder, const Float& left, const Float& right);
Float ClassifyQuotient(CircuitBuilder& builder, const Float& dividend, const Float& divisor);

Float NegateFloat(Float value);
Float AddFloats(CircuitBuilder& builder, const Float& left, const Float& right);
// The same on binary64 words, whose NaNs are quiet. Half the gates if subnormal operands would need
// unpacking.
Word AddDoubleWords(CircuitBuilder& builder, const Word& left, const Word& right);
// Cheaper with a constant as `right`.
Float MultiplyFloats(CircuitBuilder& builder, const Float& left, const Float& right);
Float DivideFloats(CircuitBuilder& builder, const Float& dividend, const Float& divisor);
// C's fmod, which is exact.
Float ComputeFloatRemainder(CircuitBuilder& builder, const Float& dividend, const Float& divisor);

}  // namespace tercet
