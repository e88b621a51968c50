// Unsigned fixed-point words, for the series inside elementary functions.
#pragma once

#include <cstddef>
#include <vector>

#include "mpc/circuits/float_format.h"

namespace tercet {

inline constexpr size_t kFixedFractionWidth = 72;

// The positive constant `fixed_point` with kExtendedPrecision.
Float MakeExtendedConstant(const BigInt& fixed_point);
// left * right + addend in `bit_width` bits, too small by less than 2^-65.
Word MultiplyAdd(CircuitBuilder& builder, const Word& left, const Word& right, const Word& addend,
                 size_t bit_width);
// The polynomial with the positive, decreasing `coefficients`, by Estrin's scheme. `argument` is below 1, and
// all partial sums are below 2.
Word EvaluatePolynomial(CircuitBuilder& builder, const std::vector<BigInt>& coefficients, Word argument);

}  // namespace tercet
