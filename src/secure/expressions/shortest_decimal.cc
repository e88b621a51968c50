#include "secure/expressions/shortest_decimal.h"

#include <fmt/format.h>

#include <algorithm>

#include "mpc/circuits/bit_heap.h"
#include "mpc/circuits/division_circuits.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"
#include "secure/expressions/number_formatting.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

constexpr int kFractionWidth = 52;
constexpr size_t kBiasedExponentWidth = 11;
constexpr int kExponentBias = 1023;
// A scale lies in [1, 16), and is rounded up. Its products have an error below 2^-73. One that is no integer
// is at least 2^-64 from any, so kTestedFractionWidth bits tell the two kinds apart.
constexpr size_t kScaleFractionWidth = 128;
constexpr size_t kScaleWidth = kScaleFractionWidth + 4;
constexpr size_t kTestedFractionWidth = 68;
constexpr size_t kQuarterWidth = 60;  // of four times a number of kDigitCount digits
constexpr size_t kDigitCount = 17;
constexpr size_t kLengthWidth = 5;
constexpr size_t kExponentWidth = 9;

// Maps the biased exponent, and above it whether the fraction is 0, to ulp / 10^k and above it k. The power
// 10^k is the greatest within the interval of the numbers that round to the DOUBLE.
std::vector<LookupEntry> ListScales(int max_exponent) {
  std::vector<LookupEntry> entries;
  for (int exponent = kFractionWidth + 1; exponent <= max_exponent; ++exponent) {
    const BigInt ulp = GetPowerOfTwo(exponent - kFractionWidth);
    for (const int is_power_of_two : {0, 1}) {
      const size_t power = BigInt(ulp * (4 - is_power_of_two) / 4).get_str().size() - 1;
      const BigInt scale =
          DivideRounded(ulp << kScaleFractionWidth, GetPowerOfTen(power), Rounding::kCeiling);
      entries.push_back({exponent + kExponentBias + (is_power_of_two << kBiasedExponentWidth),
                         scale + (BigInt(power) << kScaleWidth)});
    }
  }
  return entries;
}

// The integer part of a product with a scale. Its lowest bit is also set if there is a fraction.
Word RoundToOdd(CircuitBuilder& builder, const Word& product) {
  Word integer = SliceWord(product, kScaleFractionWidth, kQuarterWidth);
  integer.front() =
      builder.OrAll(SliceWord(product, kScaleFractionWidth - kTestedFractionWidth, kTestedFractionWidth + 1));
  return integer;
}

// The number of 16 or 17 digits with the most trailing zeros that rounds to the DOUBLE, and of those the
// nearest.
Word FindDigits(CircuitBuilder& builder, const Word& fraction, Wire is_power_of_two, const Word& scale) {
  const auto shift_left = [](const Word& word, size_t count) {
    return ConcatenateWords({Word(count, kFalseWire), word});
  };
  const Word product = shift_left(MultiplyWords(builder, ConcatenateWords({fraction, {kTrueWire}}), scale,
                                                kScaleFractionWidth + kQuarterWidth - 2),
                                  2);
  const Word half_ulp = shift_left(scale, 1);
  const Word lower_margin =
      SelectWord(builder, is_power_of_two, ResizeWord(scale, half_ulp.size()), half_ulp);
  // In quarters. The ends of the interval round to the DOUBLE only if its significand is even.
  const Word is_odd = {fraction.front()};
  const Word value = RoundToOdd(builder, product);
  const Word lower =
      AddWords(builder, RoundToOdd(builder, SubtractWords(builder, product, lower_margin)), is_odd);
  const Word upper =
      SubtractWords(builder, RoundToOdd(builder, AddWords(builder, product, half_ulp)), is_odd);
  const auto is_inside = [&](const Word& candidate) {
    const Word quarters = shift_left(candidate, 2);
    return CircuitBuilder::Not(
        builder.Or(TestLess(builder, quarters, lower), TestLess(builder, upper, quarters)));
  };
  const Word floor = SliceWord(value, 2, kQuarterWidth - 2);
  const Word ceiling = AddWords(builder, floor, {kTrueWire});
  const Wire is_ceiling_nearer = builder.And(value[1], builder.Or(value[0], value[2]));
  const Wire takes_ceiling =
      builder.And(is_inside(ceiling), builder.Or(is_ceiling_nearer, CircuitBuilder::Not(is_inside(floor))));
  const Word ten = MakeConstantWord(10, 4);
  const Word lower_multiple = MultiplyWords(
      builder, DivideByConstant(builder, floor, false, 10, Rounding::kFloor), ten, floor.size());
  const Word upper_multiple = AddWords(builder, lower_multiple, ten);
  Word digits = SelectWord(builder, takes_ceiling, ceiling, floor);
  digits = SelectWord(builder, is_inside(lower_multiple), lower_multiple, digits);
  return SelectWord(builder, is_inside(upper_multiple), upper_multiple, digits);
}

// The string encoding of the significand, then the exponent. `bits` is the encoding of the DOUBLE.
Word BuildNotation(CircuitBuilder& builder, const Word& bits, int max_exponent) {
  const Word fraction = SliceWord(bits, 0, kFractionWidth);
  const Wire is_power_of_two = CircuitBuilder::Not(builder.OrAll(fraction));
  const Word entry = LookUpWord(
      builder, ConcatenateWords({SliceWord(bits, kFractionWidth, kBiasedExponentWidth), {is_power_of_two}}),
      ListScales(max_exponent), kScaleWidth + kExponentWidth);
  std::vector<Word> digits;
  AppendDigits(builder, FindDigits(builder, fraction, is_power_of_two, SliceWord(entry, 0, kScaleWidth)),
               kDigitCount, digits);
  const auto is_nonzero = [&](const Word& digit) { return builder.OrAll(SliceWord(digit, 0, 4)); };
  const Wire has_all_digits = is_nonzero(digits.back());
  std::vector<Word> characters;
  Word nonzero_digits;
  for (size_t index = 0; index < kDigitCount; ++index) {
    characters.push_back(SelectWord(builder, has_all_digits, digits[index],
                                    index > 0 ? digits[index - 1] : MakeConstantWord('0', 8)));
    nonzero_digits.push_back(is_nonzero(characters.back()));
  }
  // Trailing zeros, and a point without digits after it, become padding.
  Word is_kept = ScanOr(builder, nonzero_digits);
  characters.insert(characters.end() - 1, MakeConstantWord('.', 8));
  is_kept.insert(is_kept.end() - 1, Wire{is_kept[kDigitCount - 2]});
  BitHeap length(builder, kLengthWidth);
  for (size_t index = 0; index < characters.size(); ++index) {
    characters[index] = MaskWord(builder, is_kept[index], characters[index]);
    length.AddBit(is_kept[index], 1);
  }
  BitHeap exponent(builder, kExponentWidth);
  exponent.AddWord(SliceWord(entry, kScaleWidth, kExponentWidth));
  exponent.AddBit(has_all_digits, 1);
  exponent.AddConstant(kDigitCount - 2);
  return ConcatenateWords({length.ComputeSum(), ConcatenateWords(characters), exponent.ComputeSum()});
}

}  // namespace

ScientificNotation FormatLargeDouble(const RowOperations& rows, const SecretValue& value) {
  const SqlType integer_type = ParseType("INTEGER");
  const int max_exponent = std::min(value.bounds.real.max_exponent, DoubleBounds::kMaxExponent);
  if (max_exponent <= kFractionWidth)
    return {MakeConstantValue(std::string(), kVarcharType), MakeConstantValue(BigInt(0), integer_type)};
  const ValueId bits = ApplyCircuit(
      rows, fmt::format("shortest decimal {}", max_exponent), {GetOperand(rows, value)},
      [&](CircuitBuilder& builder, auto words) { return BuildNotation(builder, words[0], max_exponent); });
  const size_t text_width = kLengthWidth + 8 * (kDigitCount + 1);
  return {{.type = kVarcharType,
           .bounds = {.is_nullable = false, .max_length = kDigitCount + 1},
           .bits = rows.SliceBits(bits, 0, text_width)},
          {.type = integer_type,
           .bounds = {.is_nullable = false, .range = {0, GetPowerOfTwo(kExponentWidth) - 1}},
           .bits = rows.SliceBits(bits, text_width, kExponentWidth)}};
}

}  // namespace tercet
