// Evaluates any window by an oblivious sort of its rows.

#include <fmt/format.h>

#include "plan/expression_traits.h"
#include "secure/windows/window_calls.h"

namespace tercet {
namespace {

SecretTable EvaluateBySort(const WindowRequest& request) {
  SecureContext& context = request.context;
  ProgramBuilder& builder = context.GetBuilder();
  const Block block = ConcatenateBlocks(builder, request.input.blocks);
  const Block first_rows = KeepFirstRows(request, block);
  if (first_rows.shape != block.shape || !request.input.index)
    return {{SortAndEvaluateCalls(request, first_rows)}};
  // Returning the results to the input's rows moves no other column, and keeps the index.
  const ColumnSet partitions = GetPlainColumns(request.window.partitions);
  const bool is_keyed = request.input.IsKeyedWithin(partitions) || request.input.HasSeriesWithin(partitions);
  context.AddStep(
      fmt::format("secret: window over {} rows by an oblivious sort", block.shape.GetTotalRowCount()));
  const SortedWindow sorted = is_keyed ? SortWindow(context, block, request.window)
                                       : SortWindow(context, DistributeForSort(context, {block}).front(),
                                                    request.window, RowScope::kTable);
  return request.AttachResults(MapRows(builder, {EvaluateWindowCalls(request, sorted.rows, sorted.frames)},
                                       block.shape, [&](const std::vector<ValueId>& values) {
                                         return UndoDistribution(builder, sorted.unsort(values.front()),
                                                                 block.shape);
                                       }));
}

}  // namespace

std::optional<WindowMethod> PlanSortWindow(const WindowRequest& request) {
  const uint64_t row_count = CountRows(request.input.blocks);
  // A columnsort sends about twice the bytes of a sort in one task.
  const Cost sort = EstimateSort(row_count, request.GetKeyBitWidth()) +
                    EstimatePermutation(row_count, GetRowBitWidth(request.input.blocks));
  return WindowMethod{row_count > request.context.GetMaxTaskRows() ? sort + sort : sort,
                      [&request] { return EvaluateBySort(request); }};
}

}  // namespace tercet
