// The padded sizes of an exchange that sends each group's partial results to the partition of its hash (I2).
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "mpc/program_builder.h"

namespace tercet {

// The rows of a source, and a bound on its groups.
struct SourceSize {
  Shape shape;
  uint64_t group_bound = 0;

  uint64_t GetPartitionGroups() const { return std::min<uint64_t>(group_bound, shape.row_count); }
  uint64_t GetPartialCount() const { return GetPartitionGroups() * shape.partition_count; }
};

struct ExchangeShape {
  std::vector<size_t> subpartition_rows;  // by source; includes the separator
  Shape target;
};

// `group_bound` bounds the groups of all `sources` together. `partition_rows` is
// CompileOptions::partition_rows.
ExchangeShape ChooseExchangeShape(const std::vector<SourceSize>& sources, uint64_t group_bound,
                                  uint64_t partition_rows);

}  // namespace tercet
