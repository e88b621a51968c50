#include "secure/operators/compaction.h"

#include <algorithm>
#include <format>

#include "secure/operators/sort.h"
#include "secure/partition_capacity.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

size_t GetCapacity(const SecretTable& table, uint64_t row_bound, size_t partition_count) {
  row_bound = std::clamp<uint64_t>(row_bound, 1, CountRows(table.blocks));
  if (table.index == nullptr) return std::min(row_bound, row_bound / partition_count + partition_count);
  return GetPartitionCapacity(row_bound, partition_count,
                              table.index->GetKeysPerHash() * table.blocks.size());
}

// Spreads the valid rows of each partition evenly over all partitions.
Block DealValidRows(SecureContext& context, const Block& block) {
  ProgramBuilder& builder = context.GetBuilder();
  const size_t partition_count = block.shape.partition_count;
  const Block padded = PadRows(builder, block, RoundUpToMultiple(block.shape.row_count, partition_count));
  const ValueId compaction = BuildCompaction(builder, context.GetRows(padded.shape).GetBit(padded.is_valid));
  return MapRows(builder, {padded}, padded.shape, [&](const std::vector<ValueId>& values) {
    const ValueId compacted = builder.AddPermute(compaction, values.front());
    return builder.AddExchange(TransposeRows(builder, compacted, partition_count), partition_count);
  });
}

}  // namespace

uint64_t CountCompactedRows(const SecretTable& table, uint64_t row_bound) {
  size_t partition_count = 1;
  for (const Block& block : table.blocks)
    partition_count = std::max(partition_count, block.shape.partition_count);
  return partition_count * GetCapacity(table, row_bound, partition_count);
}

Block CompactTable(SecureContext& context, const SecretTable& table, uint64_t row_bound) {
  Block block = ConcatenateBlocks(context.GetBuilder(), table.blocks);
  const size_t capacity = GetCapacity(table, row_bound, block.shape.partition_count);
  if (table.index == nullptr && capacity < row_bound) block = DealValidRows(context, block);
  block = CompactPartitions(context, block, capacity, ErrorClass::kPartitionOverflow);
  context.AddStep(
      std::format("secret: compact {} rows to {}", CountRows(table.blocks), block.shape.GetTotalRowCount()));
  return block;
}

}  // namespace tercet
