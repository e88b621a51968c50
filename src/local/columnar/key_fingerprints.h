// 64-bit stand-ins for the values of a key, so that checking and counting keys moves no rows.
//
// Equal keys have equal fingerprints. That of a single integer column is its value, and any other is a hash.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "local/bundle.h"
#include "local/columnar/column_vector.h"

namespace tercet {

using Fingerprints = std::vector<int64_t>;

inline constexpr int64_t kNullFingerprint = 0x3D1F7A52C4E9860B;  // arbitrary

// A bijection whose output bits are uniform (the finalizer of SplitMix64).
inline uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

// The fingerprint of one value. NULLs are equal.
int64_t GetValueFingerprint(const ColumnVector& column, size_t row);

// Extends the key of each row by `column`. `fingerprints` is empty before the key's first column.
void AddKeyColumn(Fingerprints& fingerprints, const ColumnVector& column);

// Keeps one of each value, in an unspecified order, and returns up to `max_duplicate_count` of the removed
// ones.
Fingerprints RemoveDuplicates(Fingerprints& fingerprints, size_t max_duplicate_count = 0);

// An order of the rows in which equal fingerprints are nearly always adjacent.
std::vector<uint32_t> GroupEqualFingerprints(const Fingerprints& fingerprints);

// Adds a section `name` to each of `bundles` that gets any. Equal fingerprints go to the same bundle.
void SendFingerprints(const Fingerprints& fingerprints, bool removes_duplicates, const std::string& name,
                      std::span<Bundle> bundles);
Fingerprints ReceiveFingerprints(const std::string& name, std::span<const Bundle> bundles);

// With probability 1 - 2^-40, `hash_count` distinct hashes stand for at most this many further keys.
uint64_t BoundHashCollisions(uint64_t hash_count);

}  // namespace tercet
