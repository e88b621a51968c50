// Sums of many weighted bits: the core of multiplication and of division by a constant.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "common/big_int.h"
#include "mpc/circuits/circuit_builder.h"

namespace tercet {

// Accumulates a sum modulo 2^bit_width as columns of bits (Brunie et al., "Arithmetic core generation using
// bit heaps", FPL 2013). Each bit in a column costs one AND gate. A full adder's sum output is free, so a
// column of n bits takes about log2(n) levels, plus one carry-propagate adder at the end.
class BitHeap {
 public:
  // `builder` must outlive the heap.
  BitHeap(CircuitBuilder& builder, size_t bit_width);

  void AddConstant(const BigInt& value) { constant_ += value; }
  // Adds one bit for each nonzero digit in the non-adjacent form of `weight`, which may be negative.
  void AddBit(Wire bit, const BigInt& weight);
  void AddWord(const Word& word, const BigInt& coefficient = 1, bool is_signed = false);
  // Adds left * right / 2^dropped_bit_count for unsigned words. Partial products of weight below 1 are
  // omitted, so the sum is too small by less than the width of either word.
  void AddProduct(const Word& left, const Word& right, size_t dropped_bit_count = 0);

  // Two words with the same sum as the heap.
  std::pair<Word, Word> Compress() const;
  Word ComputeSum() const;
  // The sum times the inverse of the odd `divisor` modulo 2^bit_width: the quotient, if the division is exact
  // (Jebelean, J. Symbolic Computation 15, 1993). One level per bit, and per bit about as many gates as
  // `divisor` has nonzero digits.
  Word DivideExactly(const BigInt& divisor) &&;

 private:
  CircuitBuilder& builder_;
  std::vector<Word> columns_;
  BigInt constant_;
};

// The number of nonzero digits in the non-adjacent form of `weight`: the cost of BitHeap::AddBit.
size_t CountNonzeroDigits(const BigInt& weight);

// left * right modulo 2^bit_width, for unsigned words.
Word MultiplyWords(CircuitBuilder& builder, const Word& left, const Word& right, size_t bit_width);

}  // namespace tercet
