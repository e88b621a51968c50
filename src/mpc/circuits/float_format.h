// Floating-point numbers inside a circuit: their unpacked form, IEEE 754 binary64 words, and rounding.
#pragma once

#include <cstddef>

#include "mpc/circuits/circuit_builder.h"
#include "mpc/circuits/division_circuits.h"

namespace tercet {

// Significand widths. Only kDoublePrecision has binary64's overflow and gradual underflow; other
// precisions are for intermediate values that stay inside the range of the exponent word.
inline constexpr size_t kDoublePrecision = 53;
inline constexpr size_t kExtendedPrecision = 64;  // x87 long double
// The fields of a binary64 word.
inline constexpr size_t kFractionWidth = kDoublePrecision - 1;
inline constexpr size_t kBiasedExponentWidth = 11;

inline constexpr size_t kExponentWidth = 13;
inline constexpr int kMaxExponent = 1023;  // of binary64; also its bias

// At most one of the three flags holds. Without any, the magnitude is 1.fraction * 2^exponent, also for
// subnormal numbers; with one, `exponent` and `significand` are arbitrary.
struct Float {
  Wire sign = kFalseWire;
  Wire is_zero = kFalseWire;
  Wire is_infinite = kFalseWire;
  Wire is_nan = kFalseWire;
  Word exponent;     // signed, kExponentWidth bits
  Word significand;  // the top bit is 1
  // Public bounds of `exponent`. They remove the gates for overflow and underflow where neither can occur.
  int min_exponent = 0;
  int max_exponent = 0;
};

Word MakeExponent(int exponent);
// Whether the exponent of `value` is below `limit`.
Wire TestExponentBelow(CircuitBuilder& builder, const Float& value, int limit);
// Holds for infinities and NaN.
Wire TestNonfinite(CircuitBuilder& builder, const Float& value);
// Whether `value` is below zero.
Wire TestNegative(CircuitBuilder& builder, const Float& value);
// Makes `value` NaN where `condition` holds.
Float InvalidateFloat(CircuitBuilder& builder, Wire condition, Float value);
// The operands have one precision.
Float SelectFloat(CircuitBuilder& builder, Wire condition, const Float& if_true, const Float& if_false);

Float MakeConstantFloat(double value);
// A NaN must be quiet.
Float UnpackDouble(CircuitBuilder& builder, const Word& bits, bool may_be_subnormal = true);
// `value` has kDoublePrecision. Every NaN becomes the same quiet NaN.
Word PackDouble(CircuitBuilder& builder, const Float& value);
// An unsigned word that orders binary64 words as SQL does: -0 equals 0, and NaN, which must have no payload,
// is greatest with either sign.
Word GetDoubleOrderKey(CircuitBuilder& builder, const Word& bits, bool may_be_subnormal = true,
                       bool may_be_nan = true);

// Removes at most `max_shift` leading zeros of the significand, and lowers the exponent accordingly.
Float NormalizeFloat(CircuitBuilder& builder, Float value, size_t max_shift);
// Rounds to nearest, ties to even. The significand may have any width; its lowest bit may be sticky.
Float RoundFloat(CircuitBuilder& builder, Float value, size_t precision);
// Rounds to an integer, as C's floor, ceil, trunc, round and nearbyint do.
Float RoundFloatToIntegral(CircuitBuilder& builder, const Float& value, Rounding rounding);

// Rounds the magnitude `word` of a number with `sign`, and clears the bits where `is_dropped` holds.
// `is_dropped` is a run of ones from bit 0. It and the result are one bit wider than `word`.
Word RoundWord(CircuitBuilder& builder, const Word& word, const Word& is_dropped, Rounding rounding,
               Wire sign);

}  // namespace tercet
