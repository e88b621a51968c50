#include "mpc/circuits/shift_circuits.h"

#include <algorithm>
#include <bit>

#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

// `amount`, with the bits that each shift everything out of a `bit_width`-bit word merged into one.
Word SaturateAmount(CircuitBuilder& builder, const Word& amount, size_t bit_width) {
  const size_t stage_count = std::bit_width(std::max<size_t>(bit_width, 1) - 1);
  return ConcatenateWords(
      {SliceWord(amount, 0, stage_count), {builder.OrAll(SliceWord(amount, stage_count, amount.size()))}});
}

}  // namespace

Word ShiftLeft(CircuitBuilder& builder, const Word& word, const Word& amount) {
  const Word stages = SaturateAmount(builder, amount, word.size());
  Word result = word;
  // Large steps come first, so that a caller who keeps only the top bits pays for few of the small steps.
  for (size_t stage = stages.size(); stage-- > 0;) {
    const Word shifted = ConcatenateWords({Word(size_t{1} << stage, kFalseWire), result});
    result = SelectWord(builder, stages[stage], ResizeWord(shifted, word.size()), result);
  }
  return result;
}

Word ShiftRightSticky(CircuitBuilder& builder, const Word& word, const Word& amount) {
  const Word stages = SaturateAmount(builder, amount, word.size());
  Word result = word;
  Word lost_bits;
  for (size_t stage = stages.size(); stage-- > 0;) {
    const size_t step = size_t{1} << stage;
    lost_bits.push_back(builder.And(stages[stage], builder.OrAll(SliceWord(result, 0, step))));
    result = SelectWord(builder, stages[stage], SliceWord(result, step, word.size()), result);
  }
  lost_bits.push_back(result.front());
  result.front() = builder.OrAll(lost_bits);
  return result;
}

Word CountLeadingZeros(CircuitBuilder& builder, const Word& word, size_t max_count) {
  const Word has_one = ScanOr(builder, SliceWord(ReverseWord(word), 0, max_count));
  // The i-th leading zero changes the count from i - 1 to i, which is linear in `has_one`.
  Word count(std::bit_width(max_count), kFalseWire);
  for (size_t index = 0; index < max_count; ++index) {
    const Word change = MakeConstantWord(index ^ (index + 1), count.size());
    count = XorWords(builder, count, MaskWord(builder, CircuitBuilder::Not(has_one[index]), change));
  }
  return count;
}

}  // namespace tercet
