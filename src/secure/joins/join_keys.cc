#include "secure/joins/join_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "plan/expression_traits.h"
#include "secure/equality_key.h"
#include "secure/partition_capacity.h"
#include "secure/run_numbers.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Finding the runs and copying their numbers costs as much as this many planes of a sort key.
constexpr uint64_t kRunBitWidth = 12;
constexpr uint64_t kFingerprintBitWidth = 100;

// By block of both sides: a bound on the runs per partition. The padding is one more run.
std::vector<size_t> BoundRuns(const JoinRequest& request) {
  std::vector<size_t> run_bounds;
  for (const SecretTable* table : {&request.probe, &request.build}) {
    for (size_t index = 0; index < table->blocks.size(); ++index) {
      const auto [partition_count, row_count] = table->blocks[index].shape;
      const uint64_t key_count = table->join_partitioning.key_counts.at(index);
      run_bounds.push_back(std::min(GetPartitionCapacity(key_count, partition_count) + 1, row_count));
    }
  }
  return run_bounds;
}

// By block: planes that are equal exactly in the rows of a partition that agree on `columns`.
std::vector<ValueId> NumberKeys(SecureContext& context, const std::vector<Block>& blocks,
                                const std::vector<ColumnId>& columns, const std::vector<size_t>& run_bounds) {
  ProgramBuilder& builder = context.GetBuilder();
  const ValueId all_keys = BuildEqualityKey(context, ConcatenateBlocks(builder, blocks), columns);
  std::vector<Grouping> runs;
  std::vector<RowSegment> run_keys;
  for (size_t index = 0, start = 0; index < blocks.size(); start += blocks[index++].shape.row_count) {
    const auto [partition_count, row_count] = blocks[index].shape;
    const ValueId keys = SliceRows(builder, all_keys, start, row_count);
    const Grouping& grouping = runs.emplace_back(Grouping::FindRuns(builder, keys));
    run_keys.push_back({grouping.TakeLast(keys), run_bounds[index]});
    if (run_bounds[index] == row_count) continue;
    const ValueId has_overflow = SliceRows(builder, *grouping.IsGroup().terms.begin(), run_bounds[index], 1);
    context.AddError({ErrorClass::kPartitionOverflow, {partition_count, 1}, {.terms = {has_overflow}}});
  }
  return NumberRunKeys(context, runs, run_keys);
}

// True for the sides of a self-join.
bool HaveEqualKeys(const JoinKeys& keys, const std::vector<ColumnId>& columns) {
  return std::ranges::equal(keys.sides[0], keys.sides[1], [&](const Block& probe, const Block& build) {
    return std::ranges::all_of(columns, [&](ColumnId column) {
      const SecretValue& first = probe.columns.at(column);
      const SecretValue& second = build.columns.at(column);
      return first.bits && first.bits == second.bits && first.not_null == second.not_null;
    });
  });
}

// Replaces `columns`, which hold the partition key, by its number if that makes the sorts cheaper.
void NarrowKey(const JoinRequest& request, const std::vector<ColumnId>& columns, JoinKeys& keys) {
  auto all_blocks = keys.sides | std::views::join;
  std::vector<Block> blocks;
  for (const Block& block : all_blocks) {
    Block& key = blocks.emplace_back(Block{block.shape});
    for (const ColumnId column : columns) key.columns[column] = block.columns.at(column);
  }
  std::vector<size_t> run_bounds = BoundRuns(request);
  const uint64_t row_count = GetConcatenatedShape(blocks).row_count;
  if (HaveEqualKeys(keys, columns)) {
    blocks.resize(keys.sides[0].size());
    run_bounds.resize(blocks.size());
  }
  const uint64_t run_count = std::reduce(run_bounds.begin(), run_bounds.end());
  const uint64_t bit_width = GetColumnBitWidth(blocks, columns);
  const Cost cost = EstimateGrouping(run_count, bit_width) +
                    EstimateSort(row_count, std::bit_width(run_count) + kRunBitWidth);
  const bool is_cheaper =
      cost.bytes < EstimateSort(row_count, std::min(bit_width, kFingerprintBitWidth)).bytes;
  if (!request.context.GetDecisions().ChooseBoolean({DecisionKind::kMethod, "key numbers"}, is_cheaper))
    return;
  const std::vector<ValueId> numbers = NumberKeys(request.context, blocks, columns, run_bounds);
  size_t index = 0;
  for (Block& block : all_blocks)
    block.columns[columns.front()] =
        MakeUnsignedValue(request.context.GetBuilder(), numbers[index++ % numbers.size()]);
  for (const ColumnId column : columns | std::views::drop(1)) std::erase(keys.columns, column);
}

}  // namespace

JoinKeys AppendJoinKeys(const JoinRequest& request, RowScope scope) {
  JoinKeys keys{{request.probe.blocks, request.build.blocks}};
  std::vector<ColumnId> partition_columns;
  for (const KeyPair& pair : request.equalities) {
    keys.columns.push_back(kHasKeyColumn - 1 - keys.columns.size());
    if (IsColumn(pair.probe) && request.probe.join_partitioning.key.contains(pair.probe->column) &&
        IsColumn(pair.build) && request.build.join_partitioning.key.contains(pair.build->column))
      partition_columns.push_back(keys.columns.back());
  }
  for (const size_t side : {0, 1}) {
    for (Block& block : keys.sides[side]) {
      Condition has_key;
      for (size_t position = 0; position < keys.columns.size(); ++position) {
        const KeyPair& pair = request.equalities[position];
        const SecretValue key = request.context.Evaluate(block, side == 0 ? pair.probe : pair.build);
        if (!pair.matches_nulls) has_key = Conjoin(has_key, key.not_null);
        block.columns[keys.columns[position]] = key;
      }
      block.columns[kHasKeyColumn] = MakeBooleanValue(request.context.GetBuilder(), has_key);
    }
  }
  if (scope == RowScope::kPartition) NarrowKey(request, partition_columns, keys);
  return keys;
}

Condition TestCanMatch(const SecureContext& context, const Block& block) {
  return Conjoin(block.is_valid, context.GetRows(block.shape).TestTrue(block.columns.at(kHasKeyColumn)));
}

}  // namespace tercet
