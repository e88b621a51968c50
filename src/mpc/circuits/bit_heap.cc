#include "mpc/circuits/bit_heap.h"

#include <algorithm>
#include <functional>
#include <queue>

#include "mpc/circuits/integer_circuits.h"

namespace tercet {
namespace {

// Reduces `column` to `bit_count` bits with adders on its shallowest bits, and appends their carries to
// `carries` (Oklobdzija, Villeger and Liu, IEEE Trans. Computers 45(3), 1996).
Word CompressColumn(CircuitBuilder& builder, const Word& column, size_t bit_count, Word& carries) {
  using Entry = std::pair<uint32_t, Wire>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> by_depth;
  const auto push = [&](Wire wire) { by_depth.emplace(builder.GetDepth(wire), wire); };
  const auto pop = [&] {
    const Wire wire = by_depth.top().second;
    by_depth.pop();
    return wire;
  };
  for (const Wire wire : column) {
    if (wire != kFalseWire) {
      push(wire);
    }
  }
  // A half adder comes first, so that two remaining bits include the deepest one and carries do not ripple.
  while (by_depth.size() < bit_count || by_depth.size() % 2 != bit_count % 2) {
    push(kFalseWire);
  }
  while (by_depth.size() > bit_count) {
    const Wire first = pop();
    const Wire second = pop();
    const Wire third = pop();
    carries.push_back(builder.Majority(first, second, third));
    push(builder.Xor(builder.Xor(first, second), third));
  }
  Word remaining(bit_count);
  std::ranges::generate(remaining, pop);
  return remaining;
}

}  // namespace

BitHeap::BitHeap(CircuitBuilder& builder, size_t bit_width) : builder_(builder), columns_(bit_width) {}

void BitHeap::AddBit(Wire bit, const BigInt& weight) {
  if (bit <= kTrueWire) {
    constant_ += bit == kTrueWire ? weight : 0;
    return;
  }
  // Digit i of the non-adjacent form is bit i + 1 of 3 * weight minus bit i + 1 of weight.
  const BigInt triple = 3 * weight;
  const size_t digit_count = std::min(columns_.size(), GetBitLength(triple));
  for (size_t column = 0; column < digit_count; ++column) {
    const int digit = mpz_tstbit(triple.get_mpz_t(), column + 1) - mpz_tstbit(weight.get_mpz_t(), column + 1);
    if (digit > 0) {
      columns_[column].push_back(bit);
    } else if (digit < 0) {
      columns_[column].push_back(CircuitBuilder::Not(bit));
      constant_ -= GetPowerOfTwo(column);
    }
  }
}

void BitHeap::AddWord(const Word& word, const BigInt& coefficient, bool is_signed) {
  for (size_t bit = 0; bit < word.size(); ++bit) {
    const BigInt weight = coefficient << bit;
    AddBit(word[bit], is_signed && bit + 1 == word.size() ? BigInt(-weight) : weight);
  }
}

void BitHeap::AddProduct(const Word& left, const Word& right, size_t dropped_bit_count) {
  if (const auto constant = GetConstantValue(right); constant && dropped_bit_count == 0) {
    AddWord(left, *constant);
    return;
  }
  for (size_t left_bit = 0; left_bit < left.size(); ++left_bit) {
    for (size_t right_bit = 0; right_bit < right.size(); ++right_bit) {
      const size_t position = left_bit + right_bit;
      if (position >= dropped_bit_count && position - dropped_bit_count < columns_.size()) {
        columns_[position - dropped_bit_count].push_back(builder_.And(left[left_bit], right[right_bit]));
      }
    }
  }
}

std::pair<Word, Word> BitHeap::Compress() const {
  const Word constant = MakeConstantWord(constant_, columns_.size());
  std::pair<Word, Word> addends;
  Word carries;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Word column = ConcatenateWords({columns_[index], std::exchange(carries, {}), {constant[index]}});
    const Word remaining = CompressColumn(builder_, column, 2, carries);
    addends.first.push_back(remaining[0]);
    addends.second.push_back(remaining[1]);
  }
  return addends;
}

Word BitHeap::ComputeSum() const {
  const auto [first, second] = Compress();
  return AddWords(builder_, first, second);
}

Word BitHeap::DivideExactly(const BigInt& divisor) && {
  // quotient = sum - (divisor - 1) * quotient, in which each quotient bit affects only higher columns.
  Word quotient;
  Word carries;
  for (size_t index = 0; index < columns_.size(); ++index) {
    const Word constant = MakeConstantWord(constant_ >> index, 1);
    const Word column = ConcatenateWords({columns_[index], std::exchange(carries, {}), constant});
    quotient.push_back(CompressColumn(builder_, column, 1, carries).front());
    AddBit(quotient.back(), (1 - divisor) << index);
  }
  return quotient;
}

size_t CountNonzeroDigits(const BigInt& weight) {
  const BigInt magnitude = abs(weight);
  return mpz_hamdist(BigInt(3 * magnitude).get_mpz_t(), magnitude.get_mpz_t());
}

Word MultiplyWords(CircuitBuilder& builder, const Word& left, const Word& right, size_t bit_width) {
  BitHeap heap(builder, bit_width);
  heap.AddProduct(left, right);
  return heap.ComputeSum();
}

}  // namespace tercet
