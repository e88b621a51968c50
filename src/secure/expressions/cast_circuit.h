// The circuit that normalizes a fixed-point number, and decides its rounding as DuckDB 1.5.1's cast to DOUBLE
// does. That cast rounds up to three times (double_circuits.cc), but its result is always the truncated
// significand or a neighbor, so the earlier roundings only change which values count as ties.
#pragma once

#include <cstddef>
#include <string>

#include "mpc/circuits/float_format.h"

namespace tercet {

// Beyond this scale, rounding the fraction digits of a DECIMAL on their own can create a tie.
inline constexpr int kMaxSingleRoundingScale = 9;

// The input is floor(x * 2^fraction_width / 10^scale) for an integer x, in two's complement if `is_signed`.
struct CastFormat {
  bool is_signed = false;
  int scale = 0;
  size_t precision = kDoublePrecision;
  // DuckDB converts the integer part in two halves, of which the upper must be exact.
  bool is_hugeint = false;
  // |x| may exceed 2^53, so that DuckDB converts integer part and fraction separately.
  bool may_be_split = false;

  size_t GetFractionWidth() const;
  std::string GetName() const;
};

struct TruncatedFloat {
  Float value;
  Wire rounds_up = kFalseWire;  // still to be added to the significand
};

TruncatedFloat BuildCastCircuit(CircuitBuilder& builder, const Word& input, const CastFormat& format);

}  // namespace tercet
