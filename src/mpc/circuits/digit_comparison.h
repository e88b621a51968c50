// Compares words whose 4-bit digits are one-hot encoded, for words that take part in many comparisons.
//
// Whether two encoded digits are equal, and whether one is less, are each one sum of products, which costs
// one bit (see CircuitSchedule). Encoding sends 2.75 bits per key bit, once. A comparison then sends 0.5 to
// 0.75 bits per key bit, where ComputeCarryOut sends at least 1 (journal/oblivious_sort.md).
#pragma once

#include "mpc/circuits/circuit_builder.h"

namespace tercet {

// The number of wires that EncodeDigits returns for a word of `bit_width` bits.
size_t GetEncodedDigitsWidth(size_t bit_width);

// For each digit of `word`, least significant first: one wire per possible value, which is 1 for its value.
Word EncodeDigits(CircuitBuilder& builder, const Word& word);

// Whether `left` is less than `right`, both results of EncodeDigits on words of one width. Each level of AND
// gates consumes a block of up to `block_digit_count` digits. A block of c digits sends 3 c - 1 bits.
Wire CompareEncodedDigits(CircuitBuilder& builder, const Word& left, const Word& right,
                          size_t block_digit_count);

}  // namespace tercet
