// Trigonometric functions of binary64 numbers, with the special cases of the C library's functions.
// They are computed with 64-bit significands and rounded once: the relative error is below 1e-13, but the
// last bit may differ from the C library's.
#pragma once

#include "mpc/circuits/float_format.h"

namespace tercet {

Float ComputeSine(CircuitBuilder& builder, const Float& angle);
Float ComputeCosine(CircuitBuilder& builder, const Float& angle);
Float ComputeTangent(CircuitBuilder& builder, const Float& angle);

}  // namespace tercet
