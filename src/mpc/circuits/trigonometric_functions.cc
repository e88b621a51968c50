#include "mpc/circuits/trigonometric_functions.h"

#include <array>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/fixed_point.h"
#include "mpc/circuits/float_arithmetic.h"
#include "mpc/circuits/float_conversion.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"

namespace tercet {
namespace {

// Fraction bits of an angle in quarter turns. No binary64 number is closer than 2^-62 to a multiple of pi/2.
constexpr size_t kTurnFractionWidth = 128;
constexpr size_t kPiWidth = kMaxExponent + 2 * kTurnFractionWidth;

// atan(1 / denominator) * 2^kPiWidth.
BigInt GetScaledArctangent(int denominator) {
  BigInt sum;
  BigInt power = GetPowerOfTwo(kPiWidth) / denominator;
  for (int degree = 1; power != 0; degree += 2) {
    sum += power / degree;
    power /= -denominator * denominator;
  }
  return sum;
}

// pi/2 * 2^kPiWidth, by Machin's formula.
BigInt GetScaledHalfPi() { return 8 * GetScaledArctangent(5) - 2 * GetScaledArctangent(239); }

// An angle's magnitude is quadrant * pi/2 + offset, modulo 2 pi, with |offset| <= pi/4.
struct ReducedAngle {
  Word quadrant;
  Float offset;
};

// The exponent selects the bits of 2/pi that affect the result (Payne and Hanek, SIGNUM Newsletter 18, 1983).
ReducedAngle ReduceAngle(CircuitBuilder& builder, Float angle) {
  const size_t constant_width = kMaxExponent + 1 + kTurnFractionWidth;
  const Word constant =
      MakeConstantWord(GetPowerOfTwo(kPiWidth + constant_width) / GetScaledHalfPi(), constant_width);
  const Word shift = SubtractWords(builder, MakeExponent(kMaxExponent), angle.exponent);
  BitHeap heap(builder, kTurnFractionWidth + 2);
  heap.AddProduct(angle.significand, ReverseWord(ShiftLeft(builder, ReverseWord(constant), shift)),
                  kDoublePrecision);
  const Word turns = heap.ComputeSum();

  const Word fraction = ResizeWord(turns, kTurnFractionWidth);
  const Word quadrant = AddWords(builder, SliceWord(turns, kTurnFractionWidth, 2), {fraction.back()});
  const Float offset =
      MultiplyFloats(builder, ConvertToFloat(builder, fraction, true, kExtendedPrecision, kTurnFractionWidth),
                     MakeExtendedConstant(GetScaledHalfPi() >> (kPiWidth - kFixedFractionWidth)));
  const Wire is_small = builder.Or(angle.is_zero, TestExponentBelow(builder, angle, -1));
  angle.sign = kFalseWire;
  return {MaskWord(builder, CircuitBuilder::Not(is_small), quadrant),
          SelectFloat(builder, is_small, RoundFloat(builder, angle, kExtendedPrecision), offset)};
}

// The sum over k of (-square)^k / (2 k + parity)!: the cosine, or the sine over its argument.
Float SumTaylorSeries(CircuitBuilder& builder, const Word& square, int parity) {
  constexpr int kTermCount = 10;
  std::array<std::vector<BigInt>, 2> coefficients;  // of the positive and the negative terms
  for (int term = 0; term < kTermCount; ++term) {
    coefficients[term % 2].emplace_back(GetPowerOfTwo(kFixedFractionWidth) /
                                        BigInt::factorial(2 * term + parity));
  }
  const Word fourth_power = MultiplyAdd(builder, square, square, {}, kFixedFractionWidth);
  const Word negative = MultiplyAdd(
      builder, square, EvaluatePolynomial(builder, coefficients[1], fourth_power), {}, kFixedFractionWidth);
  const Word sum =
      SubtractWords(builder, EvaluatePolynomial(builder, coefficients[0], fourth_power), negative);
  return ConvertToFloat(builder, sum, false, kExtendedPrecision, kFixedFractionWidth);
}

struct SineAndCosine {
  Float sine;
  Float cosine;
};

// Both have kExtendedPrecision.
SineAndCosine ComputeSineAndCosine(CircuitBuilder& builder, const Float& angle) {
  const auto [quadrant, offset] = ReduceAngle(builder, angle);
  const Word magnitude = ConvertToFixedPoint(builder, offset, 0, kFixedFractionWidth).magnitude;
  const Word square = MultiplyAdd(builder, magnitude, magnitude, {}, kFixedFractionWidth);
  const Float offset_sine = MultiplyFloats(builder, offset, SumTaylorSeries(builder, square, 1));
  const Float offset_cosine = SumTaylorSeries(builder, square, 0);

  Float sine = SelectFloat(builder, quadrant[0], offset_cosine, offset_sine);
  Float cosine = SelectFloat(builder, quadrant[0], offset_sine, offset_cosine);
  sine.sign = builder.XorAll(Word{sine.sign, quadrant[1], angle.sign});
  cosine.sign = builder.XorAll(Word{cosine.sign, quadrant[0], quadrant[1]});
  const Wire is_undefined = TestNonfinite(builder, angle);
  return {InvalidateFloat(builder, is_undefined, sine), InvalidateFloat(builder, is_undefined, cosine)};
}

}  // namespace

Float ComputeSine(CircuitBuilder& builder, const Float& angle) {
  return RoundFloat(builder, ComputeSineAndCosine(builder, angle).sine, kDoublePrecision);
}

Float ComputeCosine(CircuitBuilder& builder, const Float& angle) {
  return RoundFloat(builder, ComputeSineAndCosine(builder, angle).cosine, kDoublePrecision);
}

Float ComputeTangent(CircuitBuilder& builder, const Float& angle) {
  const auto [sine, cosine] = ComputeSineAndCosine(builder, angle);
  return RoundFloat(builder, DivideFloats(builder, sine, cosine), kDoublePrecision);
}

}  // namespace tercet
