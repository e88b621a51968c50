#include "secure/partition_capacity.h"

#include <algorithm>
#include <bit>

#include "common/security_parameters.h"
#include "common/tail_bound.h"

namespace tercet {

size_t GetPartitionCapacity(uint64_t key_count, size_t partition_count, uint64_t keys_per_hash) {
  const double mean = static_cast<double>(key_count) / static_cast<double>(partition_count);
  const double capacity = ComputeTailBound(mean, kTableSecurityBits + std::bit_width(partition_count - 1),
                                           static_cast<double>(keys_per_hash));
  return std::max<size_t>(
      capacity < static_cast<double>(key_count) ? static_cast<size_t>(capacity) : key_count, 1);
}

}  // namespace tercet
