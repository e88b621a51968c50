#include "mpc/circuits/float_format.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "common/error.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {
namespace {

constexpr int kMinNormalExponent = -1022;
constexpr int kMinSubnormalExponent = -1074;

Wire DecideRoundUp(CircuitBuilder& builder, const Word& word, const Word& is_dropped, Rounding rounding,
                   Wire sign) {
  if (rounding == Rounding::kTowardZero) {
    return kFalseWire;
  }
  const Word has_lower_one = ConcatenateWords({{kFalseWire}, ScanOr(builder, word)});
  // Exactly one position is the highest that is dropped, so XOR selects its decision.
  Wire rounds_up = kFalseWire;
  for (size_t bit = 0; bit < word.size(); ++bit) {
    const bool is_top = bit + 1 == word.size();
    Wire is_selected = builder.Xor(is_dropped[bit], is_dropped[bit + 1]);
    Wire decision = word[bit];
    if (rounding == Rounding::kHalfToEven) {
      decision = builder.And(decision, builder.Or(has_lower_one[bit], is_top ? kFalseWire : word[bit + 1]));
    } else if (rounding != Rounding::kHalfAwayFromZero) {
      is_selected = is_top ? is_dropped[bit] : is_selected;
      decision = builder.And(has_lower_one[bit + 1],
                             rounding == Rounding::kFloor ? sign : CircuitBuilder::Not(sign));
    }
    rounds_up = builder.Xor(rounds_up, builder.And(is_selected, decision));
  }
  return rounds_up;
}

// Keeps at most `precision` bits, and none of a weight below 2^lowest_exponent.
Float RoundSignificand(CircuitBuilder& builder, const Float& value, size_t precision, int lowest_exponent,
                       Rounding rounding) {
  const size_t bit_width = value.significand.size();
  const int integral_exponent = lowest_exponent + static_cast<int>(precision) - 1;
  const Word deficit = SubtractWords(builder, MakeExponent(integral_exponent), value.exponent);
  const Word is_kept =
      ShiftLeft(builder, Word(precision + 1, kTrueWire),
                MaskWord(builder, TestExponentBelow(builder, value, integral_exponent), deficit));
  const Word is_dropped = ConcatenateWords({Word(bit_width - precision, kTrueWire), InvertWord(is_kept)});
  const Word rounded = RoundWord(builder, value.significand, is_dropped, rounding, value.sign);
  const Wire carry = rounded.back();
  const Wire is_all_dropped = is_dropped[bit_width - 1];

  Float result = value;
  result.significand = SliceWord(rounded, bit_width - precision, precision);
  result.significand.back() = kTrueWire;
  result.exponent = SelectWord(builder, is_all_dropped, MakeExponent(lowest_exponent),
                               ResizeWord(IncrementWordIf(builder, carry, value.exponent), kExponentWidth));
  const Word underflow_terms = {is_all_dropped, CircuitBuilder::Not(carry),
                                CircuitBuilder::Not(TestNonfinite(builder, value))};
  result.is_zero = builder.Or(value.is_zero, builder.AndAll(underflow_terms));
  result.min_exponent = std::max(value.min_exponent, lowest_exponent);
  result.max_exponent = std::max(value.max_exponent + 1, lowest_exponent);
  return result;
}

Float ApplyOverflow(CircuitBuilder& builder, Float value) {
  const Word overflow_terms = {TestExponentBelow(builder, value, kMaxExponent + 1), value.is_zero,
                               value.is_nan};
  value.is_infinite = builder.Or(value.is_infinite, CircuitBuilder::Not(builder.OrAll(overflow_terms)));
  value.min_exponent = std::min(value.min_exponent, kMaxExponent);
  value.max_exponent = std::min(value.max_exponent, kMaxExponent);
  return value;
}

}  // namespace

Word MakeExponent(int exponent) { return MakeConstantWord(exponent, kExponentWidth); }

Wire TestExponentBelow(CircuitBuilder& builder, const Float& value, int limit) {
  if (limit <= value.min_exponent || limit > value.max_exponent) {
    return limit > value.max_exponent ? kTrueWire : kFalseWire;
  }
  return TestLess(builder, value.exponent, MakeExponent(limit), true);
}

Wire TestNonfinite(CircuitBuilder& builder, const Float& value) {
  return builder.Xor(value.is_infinite, value.is_nan);
}

Wire TestNegative(CircuitBuilder& builder, const Float& value) {
  return builder.And(value.sign, CircuitBuilder::Not(builder.Xor(value.is_zero, value.is_nan)));
}

Float InvalidateFloat(CircuitBuilder& builder, Wire condition, Float value) {
  value.is_zero = builder.And(value.is_zero, CircuitBuilder::Not(condition));
  value.is_infinite = builder.And(value.is_infinite, CircuitBuilder::Not(condition));
  value.is_nan = builder.Or(value.is_nan, condition);
  return value;
}

Float SelectFloat(CircuitBuilder& builder, Wire condition, const Float& if_true, const Float& if_false) {
  return {.sign = builder.Select(condition, if_true.sign, if_false.sign),
          .is_zero = builder.Select(condition, if_true.is_zero, if_false.is_zero),
          .is_infinite = builder.Select(condition, if_true.is_infinite, if_false.is_infinite),
          .is_nan = builder.Select(condition, if_true.is_nan, if_false.is_nan),
          .exponent = SelectWord(builder, condition, if_true.exponent, if_false.exponent),
          .significand = SelectWord(builder, condition, if_true.significand, if_false.significand),
          .min_exponent = std::min(if_true.min_exponent, if_false.min_exponent),
          .max_exponent = std::max(if_true.max_exponent, if_false.max_exponent)};
}

Float MakeConstantFloat(double value) {
  CircuitBuilder builder;
  Float constant = UnpackDouble(builder, MakeConstantWord(std::bit_cast<uint64_t>(value), 64));
  constant.min_exponent = constant.max_exponent = std::isfinite(value) && value != 0 ? std::ilogb(value) : 0;
  return constant;
}

Float UnpackDouble(CircuitBuilder& builder, const Word& bits, bool may_be_subnormal) {
  const Word fraction = SliceWord(bits, 0, kFractionWidth);
  Word biased = SliceWord(bits, kFractionWidth, kBiasedExponentWidth);
  const Wire has_fraction = builder.OrAll(fraction);
  const Wire has_hidden_bit = builder.OrAll(biased);
  const Wire is_nonfinite = builder.AndAll(biased);
  const Wire is_nonzero = may_be_subnormal ? builder.Or(has_fraction, has_hidden_bit) : has_hidden_bit;
  const Wire is_nan = builder.And(is_nonfinite, fraction.back());
  // A subnormal number has the scale of the biased exponent 1.
  if (may_be_subnormal) biased.front() = builder.Xor(biased.front(), CircuitBuilder::Not(has_hidden_bit));
  return NormalizeFloat(builder,
                        {.sign = bits.back(),
                         .is_zero = CircuitBuilder::Not(is_nonzero),
                         .is_infinite = builder.Xor(is_nonfinite, is_nan),
                         .is_nan = is_nan,
                         .exponent = AddWords(builder, biased, MakeExponent(-kMaxExponent)),
                         .significand = ConcatenateWords({fraction, {has_hidden_bit}}),
                         .min_exponent = kMinNormalExponent,
                         .max_exponent = kMaxExponent},
                        may_be_subnormal ? kFractionWidth : 0);
}

Word PackDouble(CircuitBuilder& builder, const Float& value) {
  Check(value.significand.size() == kDoublePrecision,
        "PackDouble needs a significand of kDoublePrecision bits");
  const Wire is_subnormal = TestExponentBelow(builder, value, kMinNormalExponent);
  const Word deficit = SubtractWords(builder, MakeExponent(kMinNormalExponent), value.exponent);
  const Word shift = MaskWord(builder, is_subnormal, ResizeWord(deficit, std::bit_width(kFractionWidth)));
  const Word shifted = ReverseWord(ShiftLeft(builder, ReverseWord(value.significand), shift));
  const Word biased =
      ResizeWord(AddWords(builder, value.exponent, MakeExponent(kMaxExponent)), kBiasedExponentWidth);
  const Word regular = ConcatenateWords(
      {ResizeWord(shifted, kFractionWidth), MaskWord(builder, CircuitBuilder::Not(is_subnormal), biased)});

  const Wire is_nonfinite = TestNonfinite(builder, value);
  const Word special = ConcatenateWords(
      {Word(kFractionWidth - 1, kFalseWire), {value.is_nan}, Word(kBiasedExponentWidth, is_nonfinite)});
  const Wire is_regular = CircuitBuilder::Not(builder.Xor(is_nonfinite, value.is_zero));
  return ConcatenateWords({XorWords(builder, special, MaskWord(builder, is_regular, regular)),
                           {builder.And(value.sign, CircuitBuilder::Not(value.is_nan))}});
}

Word GetDoubleOrderKey(CircuitBuilder& builder, const Word& bits, bool may_be_subnormal, bool may_be_nan) {
  const Float value = UnpackDouble(builder, bits, may_be_subnormal);
  const Wire is_negative =
      may_be_nan ? TestNegative(builder, value) : builder.And(value.sign, CircuitBuilder::Not(value.is_zero));
  const Word magnitude = SliceWord(bits, 0, bits.size() - 1);
  return ConcatenateWords({XorWords(builder, magnitude, Word(magnitude.size(), is_negative)),
                           {CircuitBuilder::Not(is_negative)}});
}

Float NormalizeFloat(CircuitBuilder& builder, Float value, size_t max_shift) {
  const auto [significand, shift, is_zero] = NormalizeWord(builder, value.significand, max_shift);
  value.significand = significand;
  value.significand.back() = kTrueWire;
  value.exponent = max_shift == 1
                       ? SelectWord(builder, shift.front(),
                                    AddWords(builder, value.exponent, MakeExponent(-1)), value.exponent)
                       : SubtractWords(builder, value.exponent, shift);
  value.min_exponent -= static_cast<int>(max_shift);
  return value;
}

Float RoundFloat(CircuitBuilder& builder, Float value, size_t precision) {
  if (value.significand.size() < precision) {
    value.significand.insert(value.significand.begin(), precision - value.significand.size(), kFalseWire);
  }
  if (precision != kDoublePrecision) {
    const int lowest_exponent = value.min_exponent - static_cast<int>(precision);
    return RoundSignificand(builder, value, precision, lowest_exponent, Rounding::kHalfToEven);
  }
  return ApplyOverflow(
      builder, RoundSignificand(builder, value, precision, kMinSubnormalExponent, Rounding::kHalfToEven));
}

Float RoundFloatToIntegral(CircuitBuilder& builder, const Float& value, Rounding rounding) {
  Float result = RoundSignificand(builder, value, value.significand.size(), 0, rounding);
  result.max_exponent = std::min(result.max_exponent, kMaxExponent);
  return result;
}

Word RoundWord(CircuitBuilder& builder, const Word& word, const Word& is_dropped, Rounding rounding,
               Wire sign) {
  // Dropped bits are set to 1, so that an increment at bit 0 reaches the lowest bit that is kept.
  Word filled = word;
  for (size_t bit = 0; bit < word.size(); ++bit) {
    filled[bit] = builder.Or(word[bit], is_dropped[bit]);
  }
  const Wire rounds_up = DecideRoundUp(builder, word, is_dropped, rounding, sign);
  Word rounded = IncrementWordIf(builder, rounds_up, filled);
  for (size_t bit = 0; bit < word.size(); ++bit) {
    rounded[bit] = builder.Xor(rounded[bit], builder.And(is_dropped[bit], CircuitBuilder::Not(rounds_up)));
  }
  return rounded;
}

}  // namespace tercet
