#include "secure/windows/rank_selector.h"

#include <fmt/format.h>

#include <bit>

#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"
#include "secure/operators/sort.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Each row is an operand of a circuit together with every threshold of every group.
constexpr size_t kMaxThresholdCount = 1024;

// Whether each block of `table`, the rows of `plan`, has distinct keys and is partitioned by their hash.
bool IsHashPartitioned(PlanAnalyzer& analyzer, const PlanPtr& plan, const SecretTable& table) {
  return table.index || analyzer.GetPlacement(plan).placement == Placement::kLocal;
}

// Leaves the order keys in Boolean form only, so that one form is moved.
Block KeepKeyBits(const WindowRequest& request, Block block) {
  for (const SortKey& key : request.window.order) {
    SecretValue& value = block.columns.at(key.expression->column);
    if (value.constant) continue;
    value.bits = request.context.GetRows(block.shape).GetBits(value);
    value.arithmetic.reset();
  }
  return block;
}

}  // namespace

std::optional<SelectionInput> DescribeSelectionInput(const WindowRequest& request, size_t boundary_count) {
  const SecretTable& input = request.input;
  const size_t group_count = CountDenseGroups(input.blocks, request.ListPartitionColumns());
  const Shape shape = GetConcatenatedShape(input.blocks);
  if (shape.partition_count == 1 || group_count > kMaxThresholdCount / boundary_count) return std::nullopt;
  const auto keeps_partitions = [&](const Block& block) {
    return block.shape.partition_count == shape.partition_count;
  };
  if (!std::ranges::all_of(input.blocks, keeps_partitions) ||
      !IsHashPartitioned(request.context.GetAnalyzer(), request.node->inputs.front(), input))
    return SelectionInput{.shape = shape, .group_count = group_count, .is_hash_partitioned = false};
  return SelectionInput{shape, group_count,
                        input.blocks.size() * (input.index ? input.index->GetKeysPerHash() : 1)};
}

GroupedKeys BuildGroupedKeys(const WindowRequest& request, const Block& block) {
  return {block.is_valid,
          FindRowGroups(request.context, request.input.blocks, request.ListPartitionColumns()),
          BuildSortKey(request.context, {block.shape, {}, block.columns}, request.window.order)};
}

RowCompaction CompactSelectedRows(SecureContext& context, const Block& block, const Condition& is_selected,
                                  const RankBrackets& brackets) {
  context.AddStep(fmt::format(
      "secret: keep at most {} of {} rows in each partition, by thresholds from a sample of 1 row in {}",
      brackets.capacity, block.shape.row_count, brackets.sampling_interval));
  return {context,
          block.shape,
          Conjoin(block.is_valid, is_selected),
          {.capacity = brackets.capacity, .deals_rows = brackets.deals_rows}};
}

Cost EstimateSelection(const WindowRequest& request, const RankBrackets& brackets) {
  const Shape shape = GetConcatenatedShape(request.input.blocks);
  const uint64_t row_count = shape.GetTotalRowCount();
  const uint64_t key_width = request.GetKeyBitWidth() + brackets.tie_breaker_width;
  return EstimateSort(row_count / brackets.sampling_interval, key_width) +
         uint64_t{2} * std::bit_width(brackets.boundaries.size()) * EstimateComparison(row_count, key_width) +
         EstimatePermutation(row_count, key_width) +
         EstimateSort(brackets.capacity * shape.partition_count, key_width);
}

RankSelector::RankSelector(const WindowRequest& request, Block block, const RankBrackets& brackets)
    : request_(request),
      boundary_count_(brackets.boundaries.size()),
      block_(KeepKeyBits(request, std::move(block))),
      keys_(BuildGroupedKeys(request, block_)),
      zones_(ComputeZones(request.context, keys_, brackets)),
      compaction_(CompactSelectedRows(request.context, block_, TestSelected(), brackets)) {}

Condition RankSelector::TestInBracket(ValueId zone) const {
  const RowOperations rows = request_.context.GetRows(request_.context.GetBuilder().GetShape(zone));
  const Condition is_odd{.terms = {rows.SliceBits(zone, 0, 1)}};
  return boundary_count_ % 2 == 0 ? is_odd : rows.Negate(is_odd);
}

SecretValue RankSelector::CountSelectedRows() const {
  const Block selected = GetSelectedRows();
  ProgramBuilder& builder = request_.context.GetBuilder();
  SecretValue count =
      CountByGroup(builder, FindRowGroups(request_.context, {selected}, request_.ListPartitionColumns()),
                   selected.is_valid);
  count.bits =
      LookUpByGroup(builder, keys_.groups, builder.AddBroadcast(*count.bits, block_.shape.partition_count));
  count.arithmetic.reset();
  return count;
}

ZoneSummary RankSelector::SummarizeZones() const {
  SecureContext& context = request_.context;
  ProgramBuilder& builder = context.GetBuilder();
  const ColumnId zone = block_.columns.rbegin()->first + 1;
  const ColumnId weight = zone + 1;
  Block block = block_;
  block.columns[zone] = {.type = kBigintType,
                         .bounds = {.is_nullable = false, .range = {0, boundary_count_}},
                         .bits = zones_.zone};
  block.columns[weight] = MakeConstantValue(BigInt(1), kBigintType);
  const Block selected = compaction_.Compact(block);
  const Block first_rows = CollectRows(builder, SelectRows(builder, selected, {.count = 1}));

  const Block groups = ListDenseGroups(builder, {block}, request_.ListPartitionColumns());

  std::vector<Block> gaps;
  for (size_t gap = 0; gap <= boundary_count_; gap += 2) {
    Block& part =
        gaps.emplace_back(SelectRows(builder, first_rows, {.count = groups.shape.row_count, .stride = 0}));
    for (const auto& [column, value] : groups.columns) part.columns[column] = value;
    part.columns[zone] = MakeConstantValue(BigInt(gap), kBigintType);
    const Condition is_in_gap =
        context.GetRows(block.shape).TestEqualValues(block.columns[zone], part.columns[zone]);
    const SecretValue& count = part.columns[weight] =
        CountByGroup(builder, keys_.groups, Conjoin(block.is_valid, is_in_gap));
    part.is_valid = context.GetRows(groups.shape).TestNonzero(*count.arithmetic, count.bounds.range);
  }

  Window window = request_.window;
  window.order.insert(window.order.begin(), {MakeColumn(zone, kBigintType)});
  const Block summary =
      ConcatenateBlocks(builder, DistributeForSort(context, {selected, ConcatenateBlocks(builder, gaps)}));
  SortedWindow sorted = SortWindow(context, summary, window, RowScope::kTable);
  const RowOperations rows = context.GetRows(summary.shape);
  const SecretValue zones = sorted.rows.columns.extract(zone).mapped();
  const SecretValue weights = sorted.rows.columns.extract(weight).mapped();
  const auto sum_weights = [&](const WindowFrame& frame) {
    return MakeArithmeticValue(sorted.frames.SumFrames(rows.GetArithmetic(weights), frame), kBigintType,
                               {1, block.shape.GetTotalRowCount()});
  };
  return {sorted,
          rows.Negate(TestInBracket(rows.GetBits(zones))),
          zones,
          weights,
          sum_weights(kUpToCurrentRow),
          sum_weights(kWholePartition)};
}

SecretValue RankSelector::ExpandValue(const SortedWindow& sorted, const SecretValue& value) const {
  ProgramBuilder& builder = request_.context.GetBuilder();
  const Shape selected_shape = GetSelectedRows().shape;
  return MapValue(builder, sorted.rows.shape, value, [&](ValueId vector) {
    return compaction_.Expand(UndoDistribution(builder, sorted.unsort(vector), selected_shape));
  });
}

}  // namespace tercet
