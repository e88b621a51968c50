// How an owner turns a private count into the bound that it publishes for an approved query
// (docs/size_disclosure.md).
#pragma once

#include <cstdint>

namespace tercet {

enum class SizeKind {
  kRowCount,
  kDistinctCount,  // of a key; NULL counts as a value
  kMaxGroupSize,   // the most rows that agree on a key
  kPairCount,      // the sum over a key's values of their squared row counts
};

// No smaller bound of rows, distinct keys or pairs is published.
inline constexpr uint64_t kSizeBoundFloor = 65'536;
inline constexpr uint64_t kGroupSizeBoundFloor = 8;

uint64_t GetSizeBoundFloor(SizeKind kind);

// Uniformly random, secret, and drawn anew for each measurement.
struct SizeNoise {
  uint64_t threshold_random = 0;
  uint64_t bound_random = 0;
};

// A bound of `count`. It is `previous_bound`, or the floor, unless `count` plus one-sided noise exceeds that.
// A new bound includes the largest possible noise, so an unchanged count never raises it.
uint64_t ChooseSizeBound(SizeKind kind, uint64_t count, uint64_t previous_bound, const SizeNoise& noise);

}  // namespace tercet
