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

size_t GetKeyCapacity(const SecretTable& table, uint64_t key_bound) {
  const Shape shape = table.blocks.front().shape;
  return std::min(
      shape.row_count,
      GetPartitionCapacity(std::min<uint64_t>(key_bound, shape.GetTotalRowCount()), shape.partition_count));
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

std::optional<uint64_t> CountCompactedKeyRows(const SecretTable& table, uint64_t key_bound) {
  if (table.index == nullptr || table.blocks.size() == 1 || !HasOneSpace(table.blocks) ||
      table.index->GetKeysPerHash() > 1 || table.index->GetGrouping().GetScope() != RowScope::kPartition)
    return std::nullopt;
  return table.blocks.size() * table.blocks.front().shape.partition_count * GetKeyCapacity(table, key_bound);
}

SecretTable CompactKeys(SecureContext& context, const SecretTable& table, uint64_t key_bound) {
  const Block& keys = table.index->GetKeys(table.blocks.front().space);
  const Shape shape{keys.shape.partition_count, GetKeyCapacity(table, key_bound)};
  std::vector<Condition> validities;
  std::ranges::transform(table.blocks, std::back_inserter(validities), &Block::is_valid);
  const RowCompaction compaction(
      context, keys.shape, context.GetRows(keys.shape).Disjoin(validities),
      {.capacity = shape.row_count, .overflow_error = ErrorClass::kPartitionOverflow});
  const auto compact = [&](const Block& block) {
    return MapRows(context.GetBuilder(), {block}, shape,
                   [&](const std::vector<ValueId>& values) { return compaction.Compact(values.front()); });
  };
  SecretTable result{.index = table.index->ReplaceParts(compact(keys)), .key_columns = table.key_columns};
  std::ranges::transform(table.blocks, std::back_inserter(result.blocks), compact);
  context.AddStep(
      fmt::format("secret: compact {} keys to {}", keys.shape.GetTotalRowCount(), shape.GetTotalRowCount()));
  return result;
}

}  // namespace tercet
