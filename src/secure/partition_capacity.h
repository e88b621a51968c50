// How far a hash partition is padded (I2).
#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet {

// Rows per partition such that, when `key_count` distinct keys are hashed to `partition_count` partitions,
// some partition overflows with probability below 2^-50: 2^-40 over 1,024 such tables. At least 1. Up to
// `keys_per_hash` keys may have one hash input.
size_t GetPartitionCapacity(uint64_t key_count, size_t partition_count, uint64_t keys_per_hash = 1);

}  // namespace tercet
