// The third and fourth power of a DOUBLE, from the exact product of its significands. Nothing is opened.
//
// DuckDB's skewness and kurtosis subtract such powers, which magnifies their last bit. The C library rounds
// some of them to the farther neighbour, and ties either way. For an integer below 2^21, a table of those
// cases corrects the result. The table comes from calls of this machine's pow.
#pragma once

#include "secure/expressions/double_term.h"

namespace tercet {

// `exponent` is 3 or 4.
DoubleTerm ComputeSmallPower(const RowOperations& rows, const DoubleTerm& base, int exponent);

}  // namespace tercet
