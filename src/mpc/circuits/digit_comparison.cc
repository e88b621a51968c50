#include "mpc/circuits/digit_comparison.h"

#include <algorithm>

#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kDigitWidth = 4;
constexpr size_t kDigitValueCount = size_t{1} << kDigitWidth;

// The result of comparing a range of digits. The default is that of an empty range.
struct Ordering {
  Wire is_less = kFalseWire;
  Wire is_equal = kTrueWire;
};

Ordering JoinOrderings(CircuitBuilder& builder, Ordering low, Ordering high) {
  return {builder.Xor(high.is_less, builder.And(high.is_equal, low.is_less)),
          builder.And(high.is_equal, low.is_equal)};
}

Word EncodeDigit(CircuitBuilder& builder, std::span<const Wire> bits) {
  Word one_hot = {kTrueWire};
  for (const Wire bit : bits) {
    // The new wires sum to `bit`, so the last of them needs no AND gate.
    Wire remainder = bit;
    const size_t count = one_hot.size();
    for (size_t value = 0; value < count; ++value) {
      const Wire product = value + 1 < count ? builder.And(one_hot[value], bit) : remainder;
      remainder = builder.Xor(remainder, product);
      one_hot[value] = builder.Xor(one_hot[value], product);
      one_hot.push_back(product);
    }
  }
  return one_hot;
}

// Compares the digits whose wires start at `first_wire`.
Ordering CompareDigit(CircuitBuilder& builder, const Word& left, const Word& right, size_t first_wire) {
  Ordering digit{.is_equal = kFalseWire};
  Wire is_right_greater = kFalseWire;
  for (size_t wire = std::min(first_wire + kDigitValueCount, left.size()); wire-- > first_wire;) {
    digit.is_less = builder.Xor(digit.is_less, builder.And(left[wire], is_right_greater));
    digit.is_equal = builder.Xor(digit.is_equal, builder.And(left[wire], right[wire]));
    is_right_greater = builder.Xor(is_right_greater, right[wire]);
  }
  return digit;
}

}  // namespace

size_t GetEncodedDigitsWidth(size_t bit_width) {
  const size_t last_width = bit_width % kDigitWidth;
  return bit_width / kDigitWidth * kDigitValueCount + (last_width == 0 ? 0 : size_t{1} << last_width);
}

Word EncodeDigits(CircuitBuilder& builder, const Word& word) {
  Word encoded;
  for (size_t bit = 0; bit < word.size(); bit += kDigitWidth) {
    const Word digit =
        EncodeDigit(builder, std::span(word).subspan(bit, std::min(kDigitWidth, word.size() - bit)));
    encoded.insert(encoded.end(), digit.begin(), digit.end());
  }
  return encoded;
}

Wire CompareEncodedDigits(CircuitBuilder& builder, const Word& left, const Word& right,
                          size_t block_digit_count) {
  Check(left.size() == right.size() && block_digit_count > 0,
        "CompareEncodedDigits needs words of one width and a positive block_digit_count");
  Ordering result;
  for (size_t wire = 0; wire < left.size();) {
    // A block of c digits has c levels, and must not be deeper than the result of the lower digits.
    const size_t digit_count = std::clamp<size_t>(builder.GetDepth(result.is_less), 1, block_digit_count);
    const size_t end_wire = std::min(wire + digit_count * kDigitValueCount, left.size());
    Ordering block;
    for (; wire < end_wire; wire += kDigitValueCount)
      block = JoinOrderings(builder, block, CompareDigit(builder, left, right, wire));
    result = JoinOrderings(builder, result, block);
  }
  return result.is_less;
}

}  // namespace tercet
