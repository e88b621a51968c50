#include "mpc/circuits/float_conversion.h"

#include <algorithm>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {

Float ConvertToFloat(CircuitBuilder& builder, const Word& word, bool is_signed, size_t precision,
                     size_t fraction_width) {
  const Wire sign = is_signed ? word.back() : kFalseWire;
  const int top_exponent = static_cast<int>(word.size()) - 1 - static_cast<int>(fraction_width);
  const Float value = {.sign = sign,
                       .is_zero = CircuitBuilder::Not(builder.OrAll(word)),
                       .exponent = MakeExponent(top_exponent),
                       .significand = NegateWordIf(builder, sign, word),
                       .min_exponent = top_exponent,
                       .max_exponent = top_exponent};
  return RoundFloat(builder, NormalizeFloat(builder, value, word.size() - 1), precision);
}

Word RoundToPrecision(CircuitBuilder& builder, const Word& word, bool is_signed, size_t precision) {
  // Rounding to nearest even is the same operation in two's complement. The complement of a negative word
  // is as long as its magnitude, except for powers of two, which need no rounding.
  const Wire sign = is_signed ? word.back() : kFalseWire;
  const Word magnitude = XorWords(builder, word, Word(word.size(), sign));
  const Word has_higher_one = ReverseWord(ScanOr(builder, ReverseWord(magnitude)));
  const Word is_dropped = SliceWord(has_higher_one, precision, word.size() + 1);
  Word rounded = RoundWord(builder, word, is_dropped, Rounding::kHalfToEven, kFalseWire);
  rounded.back() = builder.Xor(rounded.back(), sign);
  return rounded;
}

FixedPoint ConvertToFixedPoint(CircuitBuilder& builder, const Float& value, size_t integer_width,
                               size_t fraction_width) {
  const size_t bit_width = integer_width + fraction_width;
  const size_t padding_width = std::max(bit_width, value.significand.size()) - value.significand.size();
  const Wire is_nonzero = CircuitBuilder::Not(value.is_zero);
  Word aligned =
      ConcatenateWords({Word(padding_width, kFalseWire), MaskWord(builder, is_nonzero, value.significand)});
  const size_t excess_width = aligned.size() - bit_width;
  aligned[excess_width] = builder.OrAll(SliceWord(aligned, 0, excess_width + 1));

  const int limit = static_cast<int>(integer_width);
  const Word shift = SubtractWords(builder, MakeExponent(limit - 1), value.exponent);
  return {.magnitude = ShiftRightSticky(builder, SliceWord(aligned, excess_width, bit_width), shift),
          .fits = builder.And(CircuitBuilder::Not(TestNonfinite(builder, value)),
                              builder.Or(value.is_zero, TestExponentBelow(builder, value, limit)))};
}

CheckedWord ConvertToInteger(CircuitBuilder& builder, const Float& value, const Range& range,
                             Rounding rounding) {
  constexpr size_t kFractionWidth = 2;
  const size_t integer_width = GetBitLength(range.GetMagnitude());
  const FixedPoint fixed = ConvertToFixedPoint(builder, value, integer_width, kFractionWidth);
  const Word is_dropped = ResizeWord(Word(kFractionWidth, kTrueWire), fixed.magnitude.size() + 1);
  const Word magnitude = SliceWord(RoundWord(builder, fixed.magnitude, is_dropped, rounding, value.sign),
                                   kFractionWidth, integer_width + 1);
  const Word limit = SelectWord(builder, value.sign, MakeConstantWord(-range.minimum, integer_width),
                                MakeConstantWord(range.maximum, integer_width));
  return {.value = NegateWordIf(builder, value.sign, ResizeWord(magnitude, range.GetBitWidth())),
          .is_valid = builder.And(fixed.fits, CircuitBuilder::Not(TestLess(builder, limit, magnitude)))};
}

}  // namespace tercet
