// Conversions between integer words and floating-point numbers.
#pragma once

#include <cstddef>

#include "mpc/circuits/float_format.h"

namespace tercet {

// word / 2^fraction_width, correctly rounded to `precision` bits.
Float ConvertToFloat(CircuitBuilder& builder, const Word& word, bool is_signed, size_t precision,
                     size_t fraction_width = 0);

// The integer nearest to `word` that has at most `precision` significant bits, ties to even. One bit wider
// than `word`. Equals a conversion to floating point and back, without the shifts.
Word RoundToPrecision(CircuitBuilder& builder, const Word& word, bool is_signed, size_t precision);

// A magnitude in fixed point, rounded down, whose lowest bit is sticky.
struct FixedPoint {
  Word magnitude;
  Wire fits = kFalseWire;  // false for NaN and for magnitudes that need more integer bits
};

FixedPoint ConvertToFixedPoint(CircuitBuilder& builder, const Float& value, size_t integer_width,
                               size_t fraction_width);

struct CheckedWord {
  Word value;  // arbitrary unless `is_valid`
  Wire is_valid = kFalseWire;
};

// `value` rounded to an integer of range.GetBitWidth() bits, which is valid if it lies in `range`. The
// range includes 0.
CheckedWord ConvertToInteger(CircuitBuilder& builder, const Float& value, const Range& range,
                             Rounding rounding);

}  // namespace tercet
