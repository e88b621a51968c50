// Evaluates a window in the order of its input's series index (compiler/lowering/series_indexes.h):
// partitioned by the first key column, and ordered by the second. It compares no rows, and keeps the index.
#include <algorithm>
#include <ranges>

#include "plan/expression_traits.h"
#include "secure/operators/sort.h"
#include "secure/windows/window_calls.h"

namespace tercet {
namespace {

// Per row: the compactions of the valid rows, of the SQL partitions and of the peers.
constexpr uint64_t kPlacementBitWidth = 400;

SecretTable EvaluateInIndexOrder(const WindowRequest& request) {
  SecureContext& context = request.context;
  ProgramBuilder& builder = context.GetBuilder();
  const KeyIndex& index = *request.input.index;
  context.AddStep("secret: window in the order of the " + index.GetName());
  const Block block = ConcatenateBlocks(builder, request.input.blocks);
  const RowOperations rows = context.GetRows(block.shape);
  const ValueId compaction = BuildCompaction(builder, index.GetGrouping().Sort(rows.GetBit(block.is_valid)));
  const RowMap sort = [&](const std::vector<ValueId>& values) {
    return builder.AddPermute(compaction, index.GetGrouping().Sort(values.front()));
  };
  const RowMap unsort = [&](const std::vector<ValueId>& values) {
    return index.GetGrouping().Unsort(builder.AddPermute(compaction, values.front(), true));
  };
  const Block sorted = MapRows(builder, {block}, block.shape, sort);
  const ValueId partition_key =
      rows.ConcatenateBits({sort({*index.GetSeriesNumbers()}), rows.GetBit(sorted.is_valid)});
  const ValueId peer_key =
      rows.ConcatenateBits({BuildSortKey(context, sorted, request.window.order), partition_key});
  const SortedFrames frames(context, Grouping::FindRuns(builder, partition_key),
                            Grouping::FindRuns(builder, peer_key));
  return request.AttachResults(
      MapRows(builder, {EvaluateWindowCalls(request, sorted, frames)}, block.shape, unsort));
}

}  // namespace

std::optional<WindowMethod> PlanSeriesWindow(const WindowRequest& request) {
  const SecretTable& input = request.input;
  const ColumnSet partitions = GetPlainColumns(request.window.partitions);
  if (partitions.size() != 1 || !input.HasSeriesWithin(partitions)) return std::nullopt;
  const auto is_index_order = [&](const SortKey& key) {
    return input.key_columns[1].contains(key.expression->column) && !key.is_descending &&
           !key.are_nulls_first;
  };
  if (!std::ranges::all_of(request.window.order, is_index_order) ||
      !std::ranges::equal(input.blocks, std::views::iota(size_t{0}, input.index->GetGroupSpace()), {},
                          &Block::space))
    return std::nullopt;
  const uint64_t row_count = CountRows(input.blocks);
  return WindowMethod{2 * EstimatePermutation(row_count, GetRowBitWidth(input.blocks, partitions)) +
                          EstimateTransfer(row_count, kPlacementBitWidth),
                      [&request] { return EvaluateInIndexOrder(request); }};
}

}  // namespace tercet
