#include "mpc/circuits/integer_circuits.h"

#include <algorithm>
#include <utility>

#include "common/error.h"

namespace tercet {
namespace {

// Whether a span of bit positions generates a carry, or propagates its carry-in. Never both.
struct CarrySpan {
  Wire generate = kFalseWire;
  Wire propagate = kTrueWire;
};

CarrySpan JoinSpans(CircuitBuilder& builder, CarrySpan low, CarrySpan high) {
  return {builder.Xor(high.generate, builder.And(high.propagate, low.generate)),
          builder.And(high.propagate, low.propagate)};
}

// Replaces each span by the join of all spans up to it.
void ScanSpans(CircuitBuilder& builder, std::vector<CarrySpan>& spans) {
  for (size_t stride = 1; stride < spans.size(); stride *= 2) {
    for (size_t index = stride; index < spans.size(); ++index) {
      if ((index & stride) != 0) {
        spans[index] = JoinSpans(builder, spans[index / stride * stride - 1], spans[index]);
      }
    }
  }
}

size_t GetBlockWidth(CircuitForm form, size_t bit_width) {
  if (form == CircuitForm::kRipple) {
    return bit_width;
  }
  return form == CircuitForm::kBlocked ? 4 : 1;
}

// The highest position that does not propagate decides the carry, which equals both of its bits. That makes
// `generate` one sum of products, so the block costs one bit per position.
CarrySpan ComputeBlockSpan(CircuitBuilder& builder, std::span<const Wire> left, std::span<const Wire> right) {
  CarrySpan span;
  for (size_t bit = left.size(); bit-- > 0;) {
    const Wire propagate = builder.And(span.propagate, builder.Xor(left[bit], right[bit]));
    const Wire value = std::min(left[bit], right[bit]);  // a constant, if either is one
    span = {builder.Xor(span.generate, builder.And(builder.Xor(span.propagate, propagate), value)),
            propagate};
  }
  return span;
}

// The carry out of each bit position. One sum of products passes a carry through a block. Each block is one
// bit wider than the one before, so that its span is ready when its carry-in arrives. With `needs_all`,
// blocks shrink again toward the top, so that their inner carries finish with the last one.
Word ComputeSkippedCarries(CircuitBuilder& builder, const Word& left, const Word& right, Wire carry,
                           bool needs_all) {
  Word carries;
  for (size_t block = 1; carries.size() < left.size(); ++block) {
    const size_t start = carries.size();
    size_t count = std::min(block, left.size() - start);
    while (needs_all && count * (count - 1) / 2 >= left.size() - start) --count;
    Wire inner_carry = carry;
    for (size_t bit = start; bit + 1 < start + count; ++bit) {
      inner_carry = builder.Majority(left[bit], right[bit], inner_carry);
      carries.push_back(inner_carry);
    }
    const CarrySpan span = ComputeBlockSpan(builder, std::span(left).subspan(start, count),
                                            std::span(right).subspan(start, count));
    carry = builder.Xor(span.generate, builder.And(span.propagate, carry));
    carries.push_back(carry);
  }
  return carries;
}

// The carry out of each bit position. Carries ripple within a block, and a prefix tree joins the blocks.
Word ComputeCarries(CircuitBuilder& builder, const Word& left, const Word& right, Wire carry) {
  if (builder.GetForm() == CircuitForm::kCarrySkip) {
    return ComputeSkippedCarries(builder, left, right, carry, true);
  }
  const size_t bit_width = left.size();
  const size_t block_width = GetBlockWidth(builder.GetForm(), bit_width);
  std::vector<CarrySpan> block_prefixes;
  std::vector<CarrySpan> blocks;
  CarrySpan span{.generate = carry, .propagate = kFalseWire};
  for (size_t bit = 0; bit < bit_width; ++bit) {
    span = {builder.Majority(left[bit], right[bit], span.generate),
            builder.And(span.propagate, builder.Xor(left[bit], right[bit]))};
    block_prefixes.push_back(span);
    if ((bit + 1) % block_width == 0 || bit + 1 == bit_width) {
      blocks.push_back(std::exchange(span, {}));
    }
  }
  ScanSpans(builder, blocks);

  Word carries(bit_width);
  for (size_t bit = 0; bit < bit_width; ++bit) {
    const size_t block = bit / block_width;
    const bool is_block_end = (bit + 1) % block_width == 0 || bit + 1 == bit_width;
    carries[bit] =
        is_block_end
            ? blocks[block].generate
            : JoinSpans(builder, block == 0 ? CarrySpan{} : blocks[block - 1], block_prefixes[bit]).generate;
  }
  return carries;
}

}  // namespace

Wire ComputeCarryOut(CircuitBuilder& builder, const Word& left, const Word& right) {
  Check(left.size() == right.size(), "ComputeCarryOut needs words of one width");
  if (left.empty()) {
    return kFalseWire;
  }
  if (builder.GetForm() <= CircuitForm::kCarrySkip) {
    return ComputeSkippedCarries(builder, left, right, kFalseWire, false).back();
  }
  return ComputeCarryOut(builder, left, right, builder.GetForm() == CircuitForm::kBlocked ? 4 : 2);
}

Wire ComputeCarryOut(CircuitBuilder& builder, const Word& left, const Word& right, size_t block_width) {
  std::vector<CarrySpan> blocks;
  for (size_t bit = 0; bit < left.size(); bit += block_width) {
    const size_t count = std::min(block_width, left.size() - bit);
    blocks.push_back(
        ComputeBlockSpan(builder, std::span(left).subspan(bit, count), std::span(right).subspan(bit, count)));
  }
  ScanSpans(builder, blocks);
  return blocks.back().generate;
}

Word MakeConstantWord(const BigInt& value, size_t bit_width) {
  Word word(bit_width);
  for (size_t bit = 0; bit < bit_width; ++bit) {
    word[bit] = mpz_tstbit(value.get_mpz_t(), bit) != 0 ? kTrueWire : kFalseWire;
  }
  return word;
}

std::optional<BigInt> GetConstantValue(const Word& word) {
  BigInt value;
  for (size_t bit = 0; bit < word.size(); ++bit) {
    if (word[bit] == kTrueWire) {
      mpz_setbit(value.get_mpz_t(), bit);
    } else if (word[bit] != kFalseWire) {
      return std::nullopt;
    }
  }
  return value;
}

Word ResizeWord(Word word, size_t bit_width, bool is_signed) {
  const Wire extension = is_signed && !word.empty() ? word.back() : kFalseWire;
  word.resize(bit_width, extension);
  return word;
}

Word SliceWord(const Word& word, size_t first_bit, size_t bit_count) {
  Word slice(bit_count, kFalseWire);
  for (size_t bit = 0; bit < bit_count && first_bit + bit < word.size(); ++bit) {
    slice[bit] = word[first_bit + bit];
  }
  return slice;
}

Word ConcatenateWords(const std::vector<Word>& words) {
  Word result;
  for (const Word& word : words) {
    result.insert(result.end(), word.begin(), word.end());
  }
  return result;
}

Word InvertWord(Word word) {
  std::ranges::transform(word, word.begin(), CircuitBuilder::Not);
  return word;
}

Word ReverseWord(const Word& word) { return {word.rbegin(), word.rend()}; }

Word XorWords(CircuitBuilder& builder, const Word& left, const Word& right) {
  Word result = ResizeWord(left, std::max(left.size(), right.size()));
  for (size_t bit = 0; bit < right.size(); ++bit) {
    result[bit] = builder.Xor(result[bit], right[bit]);
  }
  return result;
}

Word MaskWord(CircuitBuilder& builder, Wire condition, Word word) {
  for (Wire& wire : word) {
    wire = builder.And(condition, wire);
  }
  return word;
}

Word SelectWord(CircuitBuilder& builder, Wire condition, const Word& if_true, const Word& if_false) {
  return XorWords(builder, if_false, MaskWord(builder, condition, XorWords(builder, if_true, if_false)));
}

Word SelectOneHot(CircuitBuilder& builder, const Word& selectors, std::span<const Word> words) {
  Word result;
  for (size_t plane = 0; plane < words.front().size(); ++plane) {
    Word terms;
    for (size_t index = 0; index < words.size(); ++index)
      terms.push_back(builder.And(selectors[index], words[index][plane]));
    result.push_back(builder.XorAll(terms));
  }
  return result;
}

Word AddWithCarry(CircuitBuilder& builder, const Word& left, const Word& right, Wire carry) {
  const size_t bit_width = std::max(left.size(), right.size());
  const Word carries =
      ComputeCarries(builder, ResizeWord(left, bit_width), ResizeWord(right, bit_width), carry);
  return XorWords(builder, XorWords(builder, left, right), ConcatenateWords({{carry}, carries}));
}

Word AddWords(CircuitBuilder& builder, const Word& left, const Word& right) {
  return ResizeWord(AddWithCarry(builder, left, right), std::max(left.size(), right.size()));
}

Word SubtractWords(CircuitBuilder& builder, const Word& left, const Word& right) {
  const size_t bit_width = std::max(left.size(), right.size());
  return InvertWord(AddWords(builder, InvertWord(ResizeWord(left, bit_width)), right));
}

Word IncrementWordIf(CircuitBuilder& builder, Wire carry, const Word& word) {
  if (builder.GetForm() != CircuitForm::kShallow) {
    return AddWithCarry(builder, word, {}, carry);
  }
  return SelectWord(builder, carry, AddWithCarry(builder, word, {}, kTrueWire), word);
}

Word NegateWordIf(CircuitBuilder& builder, Wire condition, const Word& word) {
  const Word flipped = XorWords(builder, word, Word(word.size(), condition));
  return ResizeWord(AddWithCarry(builder, flipped, {}, condition), word.size());
}

Word ScanOr(CircuitBuilder& builder, const Word& word) {
  // A carry passes the complement of `word` up to the lowest 1.
  return InvertWord(ComputeCarries(builder, InvertWord(word), Word(word.size(), kFalseWire), kTrueWire));
}

Wire TestLess(CircuitBuilder& builder, const Word& left, const Word& right, bool is_signed) {
  const size_t bit_width = std::max({left.size(), right.size(), size_t{1}});
  Word complement = InvertWord(ResizeWord(left, bit_width, is_signed));
  Word addend = ResizeWord(right, bit_width, is_signed);
  if (is_signed) {
    complement.back() = CircuitBuilder::Not(complement.back());
    addend.back() = CircuitBuilder::Not(addend.back());
  }
  return ComputeCarryOut(builder, complement, addend);
}

Wire TestEqual(CircuitBuilder& builder, const Word& left, const Word& right) {
  return builder.AndAll(InvertWord(XorWords(builder, left, right)));
}

Wire TestSumEqual(CircuitBuilder& builder, const Word& left, const Word& right, const Word& sum) {
  Check(left.size() == right.size() && left.size() == sum.size(), "TestSumEqual needs words of one width");
  // Each position needs a certain carry-in to produce its bit of `sum`, and then has a known carry-out.
  const Word required_carries = XorWords(builder, XorWords(builder, left, right), sum);
  Word produced_carries(left.size(), kFalseWire);
  for (size_t bit = 1; bit < left.size(); ++bit) {
    produced_carries[bit] = builder.Majority(left[bit - 1], right[bit - 1], required_carries[bit - 1]);
  }
  return TestEqual(builder, required_carries, produced_carries);
}

}  // namespace tercet
