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

DoubleTerm ComputeSquareRoot(const RowOperations& rows, const DoubleTerm& value);
DoubleTerm ComputeCubeRoot(const RowOperations& rows, const DoubleTerm& value);
// Of |value|, to a `base` above 1, or the natural logarithm without one.
DoubleTerm ComputeLogarithm(const RowOperations& rows, const DoubleTerm& value, std::optional<int> base = {});
DoubleTerm ComputeExponential(const RowOperations& rows, const DoubleTerm& value);
DoubleTerm ComputePower(const RowOperations& rows, const DoubleTerm& base, const DoubleTerm& exponent);

}  // namespace tercet
