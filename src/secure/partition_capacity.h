// How far a hash partition is padded (I2).
#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet {

// Rows per partition such that, when `key_count` distinct keys are hashed to `partition_count` partitions,
// some partition overflows with probability below 2^-50: 2^-40 over 1,024 such tables. At least 1.
size_t GetPartitionCapacity(uint64_t key_count, size_t partition_count);

}  // namespace tercet
