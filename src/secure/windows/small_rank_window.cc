// Evaluates ROW_NUMBER or RANK exactly up to Window::max_rank, and leaves all rows where they are.
//
// Only the rows before a threshold are sorted. Any number of rows may equal the threshold: their RANK follows
// from the number of rows before it.
#include <algorithm>

#include "plan/tie_dependence.h"
#include "secure/windows/rank_selector.h"
#include "secure/windows/window_calls.h"

namespace tercet {
namespace {

SecretTable EvaluateSmallRanks(const WindowRequest& request, const RankBrackets& brackets, bool ranks_peers) {
  SecureContext& context = request.context;
  const Block block = ConcatenateBlocks(context.GetBuilder(), request.input.blocks);
  const RankSelector selector(request, block, brackets);
  const SortedWindow sorted =
      SortWindow(context, DistributeForSort(context, {selector.GetSelectedRows()}).front(), request.window,
                 RowScope::kTable);
  const BigInt large_rank = BigInt(*request.window.max_rank) + 1;
  // min(value + increment, large_rank), in as few planes as that needs.
  const auto clamp_rank = [&](Shape shape, const SecretValue& value, int increment) {
    const ExpressionPtr rank =
        MakeFunction(Function::kAdd,
                     {MakeColumn(0, kBigintType), MakeConstant(BigInt(increment), kBigintType)}, kBigintType);
    const RowOperations rows = context.GetRows(shape);
    SecretValue result = rows.Reencode(
        context.Evaluate(
            {shape, {}, {{0, value}}},
            MakeFunction(Function::kLeast, {rank, MakeConstant(large_rank, kBigintType)}, kBigintType)),
        {.is_nullable = false, .range = {1, large_rank}});
    result.bits = rows.GetBits(result);
    result.arithmetic.reset();
    return result;
  };
  const RowOperations rows = context.GetRows(block.shape);
  SecretValue rank = MakeConstantValue(large_rank, kBigintType);
  if (ranks_peers) {
    rank = rows.Select(selector.GetZones().equals_threshold,
                       clamp_rank(block.shape, selector.CountSelectedRows(), 1), rank);
  }
  const SecretValue selected_rank = clamp_rank(
      sorted.rows.shape, EvaluateWindowCalls(request, sorted.rows, sorted.frames).columns.begin()->second, 0);
  rank = rows.Select(selector.TestSelected(), selector.ExpandValue(sorted, selected_rank), rank);
  Block results{.shape = block.shape};
  for (const PlanColumn& column : request.ListCallColumns()) results.columns[column.id] = rank;
  return request.AttachResults(results);
}

}  // namespace

std::optional<WindowMethod> PlanSmallRankWindow(const WindowRequest& request) {
  const Window& window = request.window;
  const std::optional<SelectionInput> input = DescribeSelectionInput(request, 1);
  if (!input || !window.max_rank || request.row_limit) return std::nullopt;
  const bool has_peers = CanHavePeers(request.context.GetAnalyzer(), request.node);
  const bool is_rank = window.calls.front().call.function == Function::kRank;
  const std::optional<RankBrackets> brackets =
      BracketFirstRows(*input, *window.max_rank, has_peers && !is_rank);
  if (!brackets) return std::nullopt;
  return WindowMethod{EstimateSelection(request, *brackets),
                      [=, &request] { return EvaluateSmallRanks(request, *brackets, has_peers && is_rank); }};
}

}  // namespace tercet
