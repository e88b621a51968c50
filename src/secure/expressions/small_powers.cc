#include "secure/expressions/small_powers.h"

#include <fmt/ranges.h>

#include <cmath>

#include "common/crypto.h"
#include "mpc/circuits/float_conversion.h"
#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/double_arithmetic.h"
#include "secure/expressions/exact_arithmetic.h"

namespace tercet {
namespace {

// Covers the sum of 1,000 years. Beyond 535, DuckDB's sum of their fourth powers depends on their order.
constexpr size_t kBaseWidth = 21;
constexpr size_t kLowWidth = 11;

// The bases whose power the C library puts one step above, or below, the nearest DOUBLE.
struct MisroundedBases {
  std::vector<uint32_t> above;
  std::vector<uint32_t> below;
  std::string hash;
};

MisroundedBases FindMisroundedBases(int exponent) {
  MisroundedBases bases;
  for (uint32_t base = 1; base < 1U << kBaseWidth; ++base) {
    __uint128_t power = 1;
    for (int factor = 0; factor < exponent; ++factor) power *= base;
    const double difference = std::pow(base, exponent) - static_cast<double>(power);
    if (difference != 0) (difference > 0 ? bases.above : bases.below).push_back(base);
  }
  bases.hash = ComputeSha256Hex(fmt::format("{} {}", bases.above, bases.below));
  return bases;
}

const MisroundedBases& GetMisroundedBases(int exponent) {
  if (exponent == 3) {
    static const MisroundedBases kOfCubes = FindMisroundedBases(3);
    return kOfCubes;
  }
  static const MisroundedBases kOfFourthPowers = FindMisroundedBases(4);
  return kOfFourthPowers;
}

Wire TestMembership(CircuitBuilder& builder, const Word& key, const std::vector<uint32_t>& members) {
  const Word low = DecodeWord(builder, SliceWord(key, 0, kLowWidth));
  const Word high = DecodeWord(builder, SliceWord(key, kLowWidth, kBaseWidth - kLowWidth));
  Word matches(high.size(), kFalseWire);
  for (const uint32_t member : members) {
    Wire& match = matches[member >> kLowWidth];
    match = builder.Xor(match, low[member % low.size()]);
  }
  return builder.SumProducts(high, matches);
}

Float CorrectPower(CircuitBuilder& builder, Float power, const Float& base, const MisroundedBases& bases) {
  const FixedPoint fixed = ConvertToFixedPoint(builder, base, kBaseWidth, 1);
  const Word key = SliceWord(fixed.magnitude, 1, kBaseWidth);
  const Wire is_above = builder.And(fixed.fits, TestMembership(builder, key, bases.above));
  const Wire is_below = builder.And(fixed.fits, TestMembership(builder, key, bases.below));
  // No such power lies next to a power of two, so a step keeps the exponent.
  Word step(kFractionWidth, is_below);
  step.front() = builder.Xor(is_above, is_below);
  const Word fraction = AddWords(builder, ResizeWord(power.significand, kFractionWidth), step);
  power.significand = ConcatenateWords({ResizeWord(fraction, kFractionWidth), {kTrueWire}});
  return power;
}

// Beyond it, each power is zero or infinite, and its exponent may not fit kExponentWidth.
constexpr int kMaxBaseExponent = 512;

Word RaiseHeader(CircuitBuilder& builder, Float value, int exponent) {
  const Wire is_regular = CircuitBuilder::Not(builder.Xor(value.is_zero, TestNonfinite(builder, value)));
  const Wire is_tiny = TestExponentBelow(builder, value, -kMaxBaseExponent);
  const Wire is_huge = CircuitBuilder::Not(TestExponentBelow(builder, value, kMaxBaseExponent));
  value.is_zero = builder.Xor(value.is_zero, builder.And(is_regular, is_tiny));
  value.is_infinite = builder.Xor(value.is_infinite, builder.And(is_regular, is_huge));
  if (exponent == 4) value.sign = kFalseWire;
  const Word doubled = ResizeWord(ConcatenateWords({{kFalseWire}, value.exponent}), kExponentWidth);
  value.exponent = AddWords(builder, doubled, exponent == 4 ? doubled : value.exponent);
  return WriteFloatHeader(value);
}

}  // namespace

DoubleTerm ComputeSmallPower(const RowOperations& rows, const DoubleTerm& base, int exponent) {
  const ValueId header = ApplyCircuit(rows, fmt::format("power header {}", exponent), {base.split.header},
                                      [&](CircuitBuilder& builder, auto words) {
                                        return RaiseHeader(builder, ReadFloatHeader(words[0], {}), exponent);
                                      });
  const SecretValue& significand = base.split.significand;
  const SecretValue square = MultiplyValues(rows, significand, significand, kHugeintType);
  DoubleTerm power =
      RoundToDouble(rows,
                    {{header},
                     -exponent * kMaxBaseExponent,
                     exponent * kMaxBaseExponent,
                     MultiplyValues(rows, square, exponent == 4 ? square : significand, kHugeintType),
                     exponent * static_cast<int>(kFractionWidth)},
                    {}, base.not_null);
  const bool is_exact = exponent * (base.bounds.max_exponent + 1) <= static_cast<int>(kDoublePrecision);
  if (base.bounds.fraction_width != 0 || is_exact) return power;
  const MisroundedBases& bases = GetMisroundedBases(exponent);
  return CombineDoubleTerms(rows, "correct power " + bases.hash, {power, base},
                            [&](CircuitBuilder& builder, const std::vector<Float>& values) {
                              return CorrectPower(builder, values[0], values[1], bases);
                            },
                            {});
}

}  // namespace tercet
