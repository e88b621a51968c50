#include "secure/operators/compaction.h"

#include <fmt/format.h>

#include <algorithm>

#include "secure/partition_capacity.h"
#include "secure/row_compaction.h"

namespace tercet {
namespace {

size_t GetCapacity(const SecretTable& table, uint64_t row_bound, size_t partition_count) {
  row_bound = std::clamp<uint64_t>(row_bound, 1, CountRows(table.blocks));
  if (table.index == nullptr) return std::min(row_bound, row_bound / partition_count + partition_count);
  return GetPartitionCapacity(row_bound, partition_count,
                              table.index->GetKeysPerHash() * table.blocks.size());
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
  if (capacity < block.shape.row_count) {
    const bool deals_rows = table.index == nullptr && capacity < row_bound;
    block =
        RowCompaction(context, block.shape, block.is_valid, {.capacity = capacity, .deals_rows = deals_rows})
            .Compact(block);
  }
  context.AddStep(
      fmt::format("secret: compact {} rows to {}", CountRows(table.blocks), block.shape.GetTotalRowCount()));
  return block;
}

}  // namespace tercet
