// Roots, logarithms and powers of DOUBLEs, with the special cases of the C library's functions. A table
// reduces the argument, and a polynomial or Newton's iteration on arithmetic shares follows. Nothing is
// opened.
//
// The square root is correctly rounded. The others are computed to about 62 bits and rounded once, so their
// last bit may differ from the C library's. All truncations are exact, so every result is deterministic.
#pragma once

#include <optional>

#include "secure/expressions/double_term.h"

namespace tercet {

// The C library computes log10(m * 2^n) as (n * kLog10Of2Low + log10(e) * ln(m)) + n * kLog10Of2High, where m
// is in [1, 2) for arguments from 1, and else in [0.5, 1). That misrounds 1.5% of the results, which
// floor(log(11, 1331)) shows.
inline constexpr double kLog10Of2High = 0x1.34413509f6p-2;  // the leading 40 bits
inline constexpr double kLog10Of2Low = 0x1.9fef311f12b36p-42;

DoubleTerm ComputeSquareRoot(const RowOperations& rows, const DoubleTerm& value);
DoubleTerm ComputeCubeRoot(const RowOperations& rows, const DoubleTerm& value);
// Of |value|, to a `base` above 1, or the natural logarithm without one.
DoubleTerm ComputeLogarithm(const RowOperations& rows, const DoubleTerm& value, std::optional<int> base = {});
DoubleTerm ComputeExponential(const RowOperations& rows, const DoubleTerm& value);
DoubleTerm ComputePower(const RowOperations& rows, const DoubleTerm& base, const DoubleTerm& exponent);

Wire TestOddInteger(CircuitBuilder& builder, const Float& value);

}  // namespace tercet
