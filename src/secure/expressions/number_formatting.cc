#include "secure/expressions/number_formatting.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "mpc/circuits/division_circuits.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/shift_circuits.h"
#include "secure/expressions/row_circuit.h"

namespace tercet {
namespace {

// The string encoding of `characters` without leading zeros, but with at least `min_length` bytes.
Word TrimLeadingZeros(CircuitBuilder& builder, const std::vector<Word>& characters, size_t min_length) {
  Word is_significant;
  for (const Word& character : characters) {
    is_significant.push_back(builder.OrAll(SliceWord(character, 0, 4)));
  }
  const Word zero_count = CountLeadingZeros(builder, is_significant, characters.size() - min_length);
  const Word length = SubtractWords(
      builder, MakeConstantWord(characters.size(), std::bit_width(characters.size())), zero_count);
  return ConcatenateWords({length, ShiftLeft(builder, ConcatenateWords(characters),
                                             ConcatenateWords({Word(3, kFalseWire), zero_count}))});
}

}  // namespace

void AppendDigits(CircuitBuilder& builder, const Word& number, size_t digit_count,
                  std::vector<Word>& characters) {
  if (digit_count == 1) {
    characters.push_back(XorWords(builder, SliceWord(number, 0, 4), MakeConstantWord('0', 8)));
    return;
  }
  const size_t low_count = digit_count / 2;
  const BigInt power = GetPowerOfTen(low_count);
  const Word high = DivideByConstant(builder, number, false, power, Rounding::kFloor);
  AppendDigits(builder, ComputeRemainder(builder, number, high, false, power, GetBitLength(power)), low_count,
               characters);
  AppendDigits(builder, high, digit_count - low_count, characters);
}

SecretValue FormatMagnitude(const RowOperations& rows, const SecretValue& value) {
  const auto scale = static_cast<size_t>(value.type.scale);
  // A DECIMAL type without integer digits prints none.
  const size_t min_digit_count = scale + (scale > 0 && value.type.precision == value.type.scale ? 0 : 1);
  const size_t digit_count = std::max(value.bounds.range.GetMagnitude().get_str().size(), min_digit_count);
  const size_t point_count = scale > 0 ? 1 : 0;
  const CircuitOperand operand = GetOperand(rows, value);
  const ValueId bits = ApplyCircuit(
      rows, fmt::format("format {} {} {}", scale, min_digit_count, digit_count), {operand},
      [&](CircuitBuilder& builder, auto words) {
        std::vector<Word> characters;
        AppendDigits(builder,
                     NegateWordIf(builder, operand.is_signed ? words[0].back() : kFalseWire, words[0]),
                     digit_count, characters);
        characters.insert(characters.begin() + value.type.scale, point_count, MakeConstantWord('.', 8));
        return TrimLeadingZeros(builder, characters, min_digit_count + point_count);
      });
  return SimplifyValue({.type = kVarcharType,
                        .bounds = {.max_length = digit_count + point_count},
                        .bits = bits,
                        .not_null = value.not_null});
}

}  // namespace tercet
