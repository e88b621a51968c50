#include "catalog/size_bound.h"

#include <algorithm>
#include <bit>

namespace tercet {
namespace {

constexpr int kSignificantBits = 3;

// The noise of a count near `size` is uniform in [0, result).
uint64_t GetNoiseWidth(SizeKind kind, uint64_t size) {
  constexpr uint64_t kMinCountNoise = 4096;
  constexpr uint64_t kMinGroupSizeNoise = 3;
  constexpr uint64_t kRelativeNoiseDivisor = 32;
  return std::max(kind == SizeKind::kMaxGroupSize ? kMinGroupSizeNoise : kMinCountNoise,
                  std::bit_floor(size) / kRelativeNoiseDivisor);
}

uint64_t RoundUp(uint64_t count) {
  const int dropped_bits = std::max(static_cast<int>(std::bit_width(count)) - kSignificantBits, 0);
  const uint64_t low_bits = (uint64_t{1} << dropped_bits) - 1;
  return (count + low_bits) & ~low_bits;
}

}  // namespace

uint64_t GetSizeBoundFloor(SizeKind kind) {
  return kind == SizeKind::kMaxGroupSize ? kGroupSizeBoundFloor : kSizeBoundFloor;
}

uint64_t ChooseSizeBound(SizeKind kind, uint64_t count, uint64_t previous_bound, const SizeNoise& noise) {
  if (count >= INT64_MAX) return UINT64_MAX;  // the measurement has saturated
  const uint64_t threshold = std::max(previous_bound, GetSizeBoundFloor(kind));
  const uint64_t width = GetNoiseWidth(kind, threshold - 1);
  if (count + noise.threshold_random % width <= threshold) return threshold;
  // Each width depends on a candidate bound only, so that the noise does not depend on the count.
  uint64_t bound = RoundUp(std::max(count, threshold + 1));
  const auto is_sufficient = [&] {
    const uint64_t bound_width = GetNoiseWidth(kind, bound - 1);
    return count + bound_width - 1 + noise.bound_random % bound_width <= bound;
  };
  while (!is_sufficient()) bound = RoundUp(bound + 1);
  return bound;
}

}  // namespace tercet
