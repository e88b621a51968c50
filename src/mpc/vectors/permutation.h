// Cleartext permutations of rows.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "mpc/vectors/ring_vector.h"

namespace tercet {

// The source row of each output row. As a factor of a shared permutation, an empty one is the identity.
using Permutation = std::vector<uint32_t>;

// The bits of an index below `row_count`; at least 1.
constexpr size_t GetIndexBitWidth(size_t row_count) {
  return std::max<size_t>(std::bit_width(row_count - 1), 1);
}

Permutation MakeIdentityPermutation(size_t row_count);
Permutation InvertPermutation(const Permutation& permutation);
// The permutation that applies `first`, then `second`.
Permutation ComposePermutations(const Permutation& first, const Permutation& second);
bool IsPermutation(const Permutation& indexes);

// Indexes as ring elements of GetIndexBitWidth bits, and back.
RingVector ConvertToVector(const Permutation& permutation);
Permutation ConvertToIndexes(const RingVector& vector);

}  // namespace tercet
