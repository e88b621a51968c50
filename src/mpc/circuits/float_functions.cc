#include "mpc/circuits/float_functions.h"

#include <vector>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/fixed_point.h"
#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/float_conversion.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/lookup_circuit.h"

namespace tercet {
namespace {

// Constants are computed with this many fraction bits.
constexpr size_t kConstantWidth = 2 * kFixedFractionWidth;
constexpr size_t kTableIndexWidth = 8;
// 2^11 exceeds the binary logarithm of every binary64 number.
constexpr size_t kLogarithmIntegerWidth = 11;

// ln(numerator / denominator) * 2^kConstantWidth, by the series of 2 artanh.
BigInt GetScaledLogarithm(const BigInt& numerator, const BigInt& denominator) {
  const BigInt difference = numerator - denominator;
  const BigInt sum = numerator + denominator;
  BigInt logarithm;
  BigInt power = (difference << (kConstantWidth + 1)) / sum;
  for (int degree = 1; power != 0; degree += 2) {
    logarithm += power / degree;
    power = power * difference * difference / (sum * sum);
  }
  return logarithm;
}

// 1 / ln(base), with kFixedFractionWidth fraction bits.
BigInt GetReciprocalLogarithm(int base) {
  return GetPowerOfTwo(kConstantWidth + kFixedFractionWidth) / GetScaledLogarithm(base, 1);
}

// ln(m) for m = `reduced` in [3/4, 3/2), as 2 z (1 + z^2/3 + z^4/5 + ...) with z = (m - 1) / (m + 1). The
// factor z keeps the relative error small near 1.
Float ComputeReducedLogarithm(CircuitBuilder& builder, const Word& reduced) {
  constexpr int kTermCount = 14;  // |z| <= 1/5
  const size_t fraction_width = reduced.size() - 1;
  const Word one = MakeConstantWord(GetPowerOfTwo(fraction_width), reduced.size() + 1);
  const Float ratio = DivideFloats(
      builder, ConvertToFloat(builder, SubtractWords(builder, reduced, one), true, kExtendedPrecision),
      ConvertToFloat(builder, AddWords(builder, reduced, one), false, kExtendedPrecision));
  const Word magnitude = ResizeWord(ConvertToFixedPoint(builder, ratio, 0, kFixedFractionWidth).magnitude,
                                    kFixedFractionWidth - 2);
  std::vector<BigInt> coefficients;
  coefficients.reserve(kTermCount);
  for (int term = 0; term < kTermCount; ++term) {
    coefficients.emplace_back(GetPowerOfTwo(kFixedFractionWidth) / (2 * term + 1));
  }
  const Word series = EvaluatePolynomial(
      builder, coefficients, MultiplyAdd(builder, magnitude, magnitude, {}, kFixedFractionWidth - 4));
  return MultiplyFloats(builder, ratio,
                        ConvertToFloat(builder, series, false, kExtendedPrecision, kFixedFractionWidth - 1));
}

// ln|value| with kExtendedPrecision.
Float ComputeExtendedLogarithm(CircuitBuilder& builder, const Float& value) {
  const Wire is_halved = value.significand[value.significand.size() - 2];
  const Word reduced =
      SelectWord(builder, is_halved, value.significand, ConcatenateWords({{kFalseWire}, value.significand}));
  BitHeap heap(builder, kFixedFractionWidth + kLogarithmIntegerWidth);
  const BigInt logarithm_of_two = GetScaledLogarithm(2, 1) >> (kConstantWidth - kFixedFractionWidth);
  heap.AddWord(value.exponent, logarithm_of_two, true);
  heap.AddBit(is_halved, logarithm_of_two);
  Float result = AddFloats(
      builder, ConvertToFloat(builder, heap.ComputeSum(), true, kExtendedPrecision, kFixedFractionWidth),
      ComputeReducedLogarithm(builder, reduced));

  result.is_infinite = builder.Xor(value.is_zero, value.is_infinite);
  result.is_nan = value.is_nan;
  result.is_zero = builder.And(result.is_zero, CircuitBuilder::Not(TestNonfinite(builder, result)));
  result.sign = builder.Select(result.is_infinite, value.is_zero, result.sign);
  return result;
}

// 2^fraction for a fixed-point word below 1: a table for its top bits, and a Taylor series for the others.
Word ComputeFractionalPowerOfTwo(CircuitBuilder& builder, const Word& fraction) {
  constexpr int kTermCount = 7;
  constexpr size_t kEntryCount = size_t{1} << kTableIndexWidth;
  std::vector<LookupEntry> entries(kEntryCount);
  for (size_t index = 0; index < kEntryCount; ++index) {
    entries[index].key = index;
    mpz_root(entries[index].value.get_mpz_t(),
             GetPowerOfTwo(index + kFixedFractionWidth * kEntryCount).get_mpz_t(), kEntryCount);
  }
  std::vector<BigInt> coefficients = {GetPowerOfTwo(kFixedFractionWidth)};
  for (int degree = 1; degree < kTermCount; ++degree) {
    coefficients.emplace_back((coefficients.back() * GetScaledLogarithm(2, 1) >> kConstantWidth) / degree);
  }
  const size_t low_width = kFixedFractionWidth - kTableIndexWidth;
  const Word coarse =
      LookUpWord(builder, SliceWord(fraction, low_width, kTableIndexWidth), entries, kFixedFractionWidth + 1);
  return MultiplyAdd(builder, coarse,
                     EvaluatePolynomial(builder, coefficients, ResizeWord(fraction, low_width)), {},
                     kFixedFractionWidth + 1);
}

// e^value for a `value` of kExtendedPrecision, rounded to kDoublePrecision.
Float ComputeExtendedExponential(CircuitBuilder& builder, const Float& value) {
  const Float scaled = MultiplyFloats(builder, value, MakeExtendedConstant(GetReciprocalLogarithm(2)));
  const FixedPoint fixed = ConvertToFixedPoint(builder, scaled, kLogarithmIntegerWidth, kFixedFractionWidth);
  const Word logarithm =
      NegateWordIf(builder, value.sign, ResizeWord(fixed.magnitude, kFixedFractionWidth + kExponentWidth));
  const Wire is_extreme = CircuitBuilder::Not(builder.Or(fixed.fits, value.is_nan));
  return RoundFloat(
      builder,
      {.is_zero = builder.And(is_extreme, value.sign),
       .is_infinite = builder.And(is_extreme, CircuitBuilder::Not(value.sign)),
       .is_nan = value.is_nan,
       .exponent = SliceWord(logarithm, kFixedFractionWidth, kExponentWidth),
       .significand = ComputeFractionalPowerOfTwo(builder, ResizeWord(logarithm, kFixedFractionWidth)),
       .min_exponent = -(1 << kLogarithmIntegerWidth),
       .max_exponent = 1 << kLogarithmIntegerWidth},
      kDoublePrecision);
}

// Whether `value` is an integer or infinite. `shift` lowers its exponent first.
Wire TestIntegral(CircuitBuilder& builder, const Float& value, int shift) {
  Word fraction_bits;
  for (size_t bit = 0; bit < value.significand.size(); ++bit) {
    const int distance = static_cast<int>(value.significand.size() - 1 - bit);
    fraction_bits.push_back(
        builder.And(value.significand[bit], TestExponentBelow(builder, value, distance + shift)));
  }
  return builder.OrAll(
      Word{value.is_zero, value.is_infinite, CircuitBuilder::Not(builder.OrAll(fraction_bits))});
}

}  // namespace

Float ComputeLogarithm(CircuitBuilder& builder, const Float& value) {
  return InvalidateFloat(builder, TestNegative(builder, value),
                         RoundFloat(builder, ComputeExtendedLogarithm(builder, value), kDoublePrecision));
}

Float ComputeLogarithmToBase(CircuitBuilder& builder, const Float& value, int base) {
  const Float result = MultiplyFloats(builder, ComputeExtendedLogarithm(builder, value),
                                      MakeExtendedConstant(GetReciprocalLogarithm(base)));
  return InvalidateFloat(builder, TestNegative(builder, value),
                         RoundFloat(builder, result, kDoublePrecision));
}

Float ComputeExponential(CircuitBuilder& builder, const Float& value) {
  return ComputeExtendedExponential(builder, RoundFloat(builder, value, kExtendedPrecision));
}

Float ComputeCubeRoot(CircuitBuilder& builder, const Float& value) {
  const Float third = MakeExtendedConstant(GetPowerOfTwo(kFixedFractionWidth) / 3);
  Float root = ComputeExtendedExponential(
      builder, MultiplyFloats(builder, ComputeExtendedLogarithm(builder, value), third));
  root.sign = value.sign;
  return root;
}

Float ComputePower(CircuitBuilder& builder, const Float& base, const Float& exponent) {
  const Float logarithm = ComputeExtendedLogarithm(builder, base);
  Float result = ComputeExtendedExponential(
      builder, MultiplyFloats(builder, logarithm, RoundFloat(builder, exponent, kExtendedPrecision)));

  const Wire is_integral = TestIntegral(builder, exponent, 0);
  const Wire is_odd = builder.And(is_integral, CircuitBuilder::Not(TestIntegral(builder, exponent, 1)));
  result.sign = builder.And(base.sign, is_odd);
  const Word invalid_terms = {TestNegative(builder, base), CircuitBuilder::Not(base.is_infinite),
                              CircuitBuilder::Not(is_integral)};
  result = InvalidateFloat(builder, builder.AndAll(invalid_terms), result);
  // x^0, 1^y and (-1)^infinity are 1, even for NaN.
  const Wire has_unit_base =
      builder.And(logarithm.is_zero, builder.Or(CircuitBuilder::Not(base.sign), exponent.is_infinite));
  return SelectFloat(builder, builder.Or(exponent.is_zero, has_unit_base), MakeConstantFloat(1), result);
}

}  // namespace tercet
