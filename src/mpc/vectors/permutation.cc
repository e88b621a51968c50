#include "mpc/vectors/permutation.h"

#include <numeric>

namespace tercet {

Permutation MakeIdentityPermutation(size_t row_count) {
  Permutation identity(row_count);
  std::iota(identity.begin(), identity.end(), 0);
  return identity;
}

Permutation InvertPermutation(const Permutation& permutation) {
  Permutation inverse(permutation.size());
  for (uint32_t row = 0; row < permutation.size(); ++row) inverse[permutation[row]] = row;
  return inverse;
}

Permutation ComposePermutations(const Permutation& first, const Permutation& second) {
  Permutation product(second.size());
  for (size_t row = 0; row < second.size(); ++row) product[row] = first[second[row]];
  return product;
}

bool IsPermutation(const Permutation& indexes) {
  const size_t row_count = indexes.size();
  std::vector<uint64_t> used_bits(row_count / 64 + 1);
  used_bits.back() = UINT64_MAX << row_count % 64;
  for (const uint32_t index : indexes) {
    if (index >= row_count) return false;
    used_bits[index / 64] |= uint64_t{1} << index % 64;
  }
  return std::ranges::all_of(used_bits, [](uint64_t word) { return word == UINT64_MAX; });
}

RingVector ConvertToVector(const Permutation& permutation) {
  return {permutation.size(), GetIndexBitWidth(permutation.size()), {permutation.begin(), permutation.end()}};
}

Permutation ConvertToIndexes(const RingVector& vector) {
  const uint64_t mask = (uint64_t{1} << std::min<size_t>(vector.bit_width, 32)) - 1;
  Permutation indexes(vector.row_count);
  for (size_t row = 0; row < indexes.size(); ++row) indexes[row] = *vector.GetRow(row) & mask;
  return indexes;
}

}  // namespace tercet
