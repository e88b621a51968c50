// The two kinds of BatchPlan::hash_seed (journal/segment_clustering.md).
//
// Under an initial seed, keys of one column are partitioned by the unseeded hash that clusters the owners'
// segments, so that a partition depends on few segments. A new seed alone would not cure an overflow of such
// a partition. Under a replacement seed, which follows an overflow, every key's partition depends on the
// seed.
#pragma once

#include <cstdint>

namespace tercet {

// Names the functions that assign keys to partitions. It is part of the plan's hash, so that neither owners
// nor checkpoints with different functions can meet in one batch.
inline constexpr int kPartitioningVersion = 3;

inline constexpr uint64_t kReplacementSeedMask = uint64_t{0xFFFF} << 48;

inline bool IsReplacementSeed(uint64_t hash_seed) {
  return (hash_seed & kReplacementSeedMask) == kReplacementSeedMask;
}

inline uint64_t MakeReplacementSeed(uint64_t random_bits) { return random_bits | kReplacementSeedMask; }

}  // namespace tercet
