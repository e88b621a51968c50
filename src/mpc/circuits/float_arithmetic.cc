#include "mpc/circuits/float_arithmetic.h"

#include <algorithm>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/lookup_circuit.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {
namespace {

// Guard, round and sticky bits.
constexpr size_t kGuardWidth = 3;

// Of a binary64 word. A subnormal significand is not normalized.
struct DoubleFields {
  Word significand;  // with guard bits
  Word scale;        // the biased exponent, but at least 1
  Wire is_nonfinite = kFalseWire;
};

DoubleFields SplitDoubleWord(CircuitBuilder& builder, const Word& bits) {
  Word scale = SliceWord(bits, kFractionWidth, kBiasedExponentWidth);
  const Wire has_hidden_bit = builder.OrAll(scale);
  const Wire is_nonfinite = builder.AndAll(scale);
  scale.front() = builder.Xor(scale.front(), CircuitBuilder::Not(has_hidden_bit));
  return {
      ConcatenateWords({Word(kGuardWidth, kFalseWire), ResizeWord(bits, kFractionWidth), {has_hidden_bit}}),
      scale, is_nonfinite};
}

// Orders finite magnitudes.
Word GetMagnitudeKey(const Float& value) {
  Word key = ConcatenateWords({value.significand, value.exponent});
  key.back() = CircuitBuilder::Not(key.back());
  key.push_back(CircuitBuilder::Not(value.is_zero));
  return key;
}

Word GetGuardedSignificand(CircuitBuilder& builder, const Float& value) {
  return ConcatenateWords({Word(kGuardWidth, kFalseWire),
                           MaskWord(builder, CircuitBuilder::Not(value.is_zero), value.significand)});
}

// The sign and flags of a sum whose operand of greater finite magnitude has `larger_sign`.
Float ClassifySum(CircuitBuilder& builder, const Float& left, const Float& right, Wire larger_sign) {
  const Wire is_subtraction = builder.Xor(left.sign, right.sign);
  const Wire is_nan = builder.OrAll(Word{
      left.is_nan, right.is_nan, builder.AndAll(Word{left.is_infinite, right.is_infinite, is_subtraction})});
  const Wire is_finite =
      CircuitBuilder::Not(builder.Or(TestNonfinite(builder, left), TestNonfinite(builder, right)));
  const Wire cancels =
      builder.And(is_subtraction, TestEqual(builder, GetMagnitudeKey(left), GetMagnitudeKey(right)));
  const Wire is_zero = builder.And(is_finite, builder.Or(cancels, builder.And(left.is_zero, right.is_zero)));
  const Wire finite_sign = builder.Select(is_zero, builder.And(left.sign, right.sign), larger_sign);
  return {
      .sign = builder.Select(is_finite, finite_sign, builder.Select(left.is_infinite, left.sign, right.sign)),
      .is_zero = is_zero,
      .is_infinite = builder.Xor(CircuitBuilder::Not(is_finite), is_nan),
      .is_nan = is_nan};
}

// `number` modulo `modulus`, whose top bit is 1 and which is narrower than `number`.
Word ReduceWord(CircuitBuilder& builder, const Word& number, const Word& modulus) {
  const size_t excess_width = number.size() - modulus.size();
  const Word aligned = ConcatenateWords({Word(excess_width, kFalseWire), modulus});
  const Word quotient = DivideNormalized(builder, number, aligned, excess_width).value;
  return SubtractWords(builder, ResizeWord(number, modulus.size()),
                       MultiplyWords(builder, quotient, modulus, modulus.size()));
}

// factor * 2^exponent modulo `modulus`, by repeated squaring.
Word ReduceScaledWord(CircuitBuilder& builder, const Word& factor, const Word& exponent,
                      const Word& modulus) {
  // The top bits of `exponent` give a first power of at most 2^31, which is below `modulus`.
  constexpr size_t kSeedWidth = 5;
  const size_t squaring_count = std::max(exponent.size(), kSeedWidth) - kSeedWidth;
  Word power = DecodeWord(builder, SliceWord(exponent, squaring_count, kSeedWidth));
  for (size_t bit = squaring_count; bit-- > 0;) {
    const Word square = MultiplyWords(builder, power, power, 2 * power.size() + 1);
    power = ReduceWord(builder, ShiftLeft(builder, square, {exponent[bit]}), modulus);
  }
  return ReduceWord(builder, MultiplyWords(builder, factor, power, factor.size() + power.size()), modulus);
}

}  // namespace

Float ClassifyProduct(CircuitBuilder& builder, const Float& left, const Float& right) {
  const Wire has_zero = builder.Or(left.is_zero, right.is_zero);
  const Wire has_infinity = builder.Or(left.is_infinite, right.is_infinite);
  const Wire is_nan = builder.OrAll(Word{left.is_nan, right.is_nan, builder.And(has_zero, has_infinity)});
  return {.sign = builder.Xor(left.sign, right.sign),
          .is_zero = builder.And(has_zero, CircuitBuilder::Not(is_nan)),
          .is_infinite = builder.And(has_infinity, CircuitBuilder::Not(is_nan)),
          .is_nan = is_nan};
}

Float ClassifyQuotient(CircuitBuilder& builder, const Float& dividend, const Float& divisor) {
  return ClassifyProduct(builder, dividend,
                         {.sign = divisor.sign,
                          .is_zero = divisor.is_infinite,
                          .is_infinite = divisor.is_zero,
                          .is_nan = divisor.is_nan});
}

Float NegateFloat(Float value) {
  value.sign = CircuitBuilder::Not(value.sign);
  return value;
}

Float AddFloats(CircuitBuilder& builder, const Float& left, const Float& right) {
  const Wire is_swapped = TestLess(builder, GetMagnitudeKey(left), GetMagnitudeKey(right));
  const Word left_significand = GetGuardedSignificand(builder, left);
  const Word right_significand = GetGuardedSignificand(builder, right);
  const Word larger = SelectWord(builder, is_swapped, right_significand, left_significand);
  const Word smaller = XorWords(builder, larger, XorWords(builder, left_significand, right_significand));
  const Word distance = SelectWord(builder, is_swapped, SubtractWords(builder, right.exponent, left.exponent),
                                   SubtractWords(builder, left.exponent, right.exponent));

  const Wire is_subtraction = builder.Xor(left.sign, right.sign);
  const size_t bit_width = larger.size() + 1;
  const Word addend =
      XorWords(builder, ShiftRightSticky(builder, smaller, distance), Word(bit_width, is_subtraction));

  Float sum = ClassifySum(builder, left, right, builder.Select(is_swapped, right.sign, left.sign));
  sum.significand = ResizeWord(AddWithCarry(builder, larger, addend, is_subtraction), bit_width);
  sum.exponent =
      AddWords(builder, SelectWord(builder, is_swapped, right.exponent, left.exponent), {kTrueWire});
  sum.min_exponent = std::min(left.min_exponent, right.min_exponent) + 1;
  sum.max_exponent = std::max(left.max_exponent, right.max_exponent) + 1;
  const size_t max_shift = is_subtraction == kFalseWire ? 1 : bit_width - 1;
  return RoundFloat(builder, NormalizeFloat(builder, sum, max_shift), left.significand.size());
}

Word AddDoubleWords(CircuitBuilder& builder, const Word& left, const Word& right) {
  constexpr size_t kMagnitudeWidth = kFractionWidth + kBiasedExponentWidth;
  const Wire is_swapped =
      TestLess(builder, ResizeWord(left, kMagnitudeWidth), ResizeWord(right, kMagnitudeWidth));
  const Word larger_word = SelectWord(builder, is_swapped, right, left);
  const DoubleFields larger = SplitDoubleWord(builder, larger_word);
  const DoubleFields smaller =
      SplitDoubleWord(builder, XorWords(builder, larger_word, XorWords(builder, left, right)));
  const Wire is_subtraction = builder.Xor(left.back(), right.back());
  const size_t bit_width = larger.significand.size() + 1;
  const Word aligned =
      ShiftRightSticky(builder, smaller.significand, SubtractWords(builder, larger.scale, smaller.scale));
  const Word sum =
      ResizeWord(AddWithCarry(builder, larger.significand,
                              XorWords(builder, aligned, Word(bit_width, is_subtraction)), is_subtraction),
                 bit_width);

  // A subnormal sum is shifted only as far as its scale allows.
  const NormalizedWord normalized = NormalizeWord(builder, sum, bit_width - 1);
  const Wire is_subnormal = TestLess(builder, larger.scale, normalized.shift);
  const Word shift =
      SelectWord(builder, is_subnormal, ResizeWord(larger.scale, normalized.shift.size()), normalized.shift);
  const Word shifted = ShiftLeft(builder, sum, shift);
  const Word top_exponent = AddWords(builder, larger.scale, {kTrueWire});
  const Wire is_normal = CircuitBuilder::Not(builder.Or(is_subnormal, normalized.is_zero));
  const Word exponent = MaskWord(builder, is_normal, SubtractWords(builder, top_exponent, shift));

  // Rounding carries from the fraction into the exponent, up to infinity.
  const Wire breaks_tie =
      builder.OrAll(ConcatenateWords({ResizeWord(shifted, kGuardWidth), {shifted[kGuardWidth + 1]}}));
  const Word rounded =
      IncrementWordIf(builder, builder.And(shifted[kGuardWidth], breaks_tie),
                      ConcatenateWords({SliceWord(shifted, kGuardWidth + 1, kFractionWidth), exponent}));
  const Wire is_nonfinite = builder.Or(larger.is_nonfinite, builder.AndAll(exponent));
  const Wire is_nan = builder.And(
      larger.is_nonfinite,
      builder.Or(larger_word[kFractionWidth - 1], builder.And(smaller.is_nonfinite, is_subtraction)));
  const Word special = ConcatenateWords(
      {Word(kFractionWidth - 1, kFalseWire), {is_nan}, Word(kBiasedExponentWidth, kTrueWire)});
  const Wire loses_sign = builder.Or(is_nan, builder.And(normalized.is_zero, is_subtraction));
  return ConcatenateWords({SelectWord(builder, is_nonfinite, special, ResizeWord(rounded, kMagnitudeWidth)),
                           {builder.And(larger_word.back(), CircuitBuilder::Not(loses_sign))}});
}

Float MultiplyFloats(CircuitBuilder& builder, const Float& left, const Float& right) {
  const size_t precision = left.significand.size();
  Float product = ClassifyProduct(builder, left, right);
  product.significand = MultiplyWords(builder, left.significand, right.significand, 2 * precision);
  product.exponent =
      ResizeWord(AddWithCarry(builder, left.exponent, right.exponent, kTrueWire), kExponentWidth);
  product.min_exponent = left.min_exponent + right.min_exponent + 1;
  product.max_exponent = left.max_exponent + right.max_exponent + 1;
  return RoundFloat(builder, NormalizeFloat(builder, product, 1), precision);
}

Float DivideFloats(CircuitBuilder& builder, const Float& dividend, const Float& divisor) {
  const size_t precision = dividend.significand.size();
  const FlooredWord digits =
      DivideNormalized(builder, dividend.significand, divisor.significand, precision + 1);
  Float quotient = ClassifyQuotient(builder, dividend, divisor);
  quotient.significand = ConcatenateWords({{digits.is_inexact}, digits.value});
  quotient.exponent = SubtractWords(builder, dividend.exponent, divisor.exponent);
  quotient.min_exponent = dividend.min_exponent - divisor.max_exponent;
  quotient.max_exponent = dividend.max_exponent - divisor.min_exponent;
  return RoundFloat(builder, NormalizeFloat(builder, quotient, 1), precision);
}

Float ComputeFloatRemainder(CircuitBuilder& builder, const Float& dividend, const Float& divisor) {
  const size_t precision = dividend.significand.size();
  const Word distance = SubtractWords(builder, dividend.exponent, divisor.exponent);
  const size_t distance_width = GetBitLength(std::max(dividend.max_exponent - divisor.min_exponent, 0));
  Float reduced = divisor;
  reduced.significand = ReduceScaledWord(builder, dividend.significand, ResizeWord(distance, distance_width),
                                         divisor.significand);
  reduced.is_zero = CircuitBuilder::Not(builder.OrAll(reduced.significand));

  const Wire is_unchanged = builder.OrAll(Word{dividend.is_zero, divisor.is_infinite, distance.back()});
  Float remainder =
      SelectFloat(builder, is_unchanged, dividend, NormalizeFloat(builder, reduced, precision - 1));
  remainder.sign = dividend.sign;
  return InvalidateFloat(
      builder, builder.OrAll(Word{TestNonfinite(builder, dividend), divisor.is_zero, divisor.is_nan}),
      remainder);
}

}  // namespace tercet
