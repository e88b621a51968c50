#include "secure/operators/exchange_shape.h"

#include "secure/partition_capacity.h"

namespace tercet {
namespace {

// A target partition receives about this many times the rows of a key index's partition, before padding.
// Fewer target partitions have larger subpartitions, which need less padding.
constexpr uint64_t kTargetPartitionRatio = 8;
// With hundreds of source partitions, a target grows up to this ratio to receive this many rows of each.
constexpr uint64_t kMaxTargetPartitionRatio = 24;
constexpr uint64_t kRowsPerSourcePartition = 2048;

}  // namespace

ExchangeShape ChooseExchangeShape(const std::vector<SourceSize>& sources, uint64_t group_bound,
                                  uint64_t partition_rows) {
  uint64_t partial_count = 0;
  for (const SourceSize& source : sources) partial_count += source.GetPartialCount();
  const uint64_t target_rows =
      std::clamp<uint64_t>(kRowsPerSourcePartition * sources.front().shape.partition_count,
                           kTargetPartitionRatio * partition_rows, kMaxTargetPartitionRatio * partition_rows);
  const size_t subpartition_count =
      std::min((partial_count - 1) / target_rows + 1, sources.front().GetPartitionGroups());
  ExchangeShape result{.target = {subpartition_count, 0}};
  for (const SourceSize& source : sources) {
    // Counting the subpartitions of all source partitions keeps their mean, and bounds the probability that
    // any overflows.
    const size_t subpartition_capacity = std::min<uint64_t>(
        GetPartitionCapacity(source.GetPartialCount(), subpartition_count * source.shape.partition_count),
        source.GetPartitionGroups());
    result.subpartition_rows.push_back(subpartition_capacity + 1);
    result.target.row_count += subpartition_capacity * source.shape.partition_count;
  }
  result.target.row_count =
      std::min(result.target.row_count,
               GetPartitionCapacity(std::min(group_bound, partial_count), subpartition_count));
  return result;
}

}  // namespace tercet
