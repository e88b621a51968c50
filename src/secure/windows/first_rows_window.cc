// Evaluates a window of which only the first rows per SQL partition are needed, on a selection of its rows.
#include "plan/tie_dependence.h"
#include "secure/windows/rank_selector.h"
#include "secure/windows/window_calls.h"

namespace tercet {

std::optional<WindowMethod> PlanFirstRowsWindow(const WindowRequest& request) {
  const std::optional<SelectionInput> input = DescribeSelectionInput(request, 1);
  if (!input || !request.row_limit) return std::nullopt;
  const std::optional<RankBrackets> brackets =
      BracketFirstRows(*input, *request.row_limit, CanHavePeers(request.context.GetAnalyzer(), request.node));
  if (!brackets) return std::nullopt;
  const auto evaluate = [&request, brackets = *brackets] {
    const RankSelector selector(
        request, ConcatenateBlocks(request.context.GetBuilder(), request.input.blocks), brackets);
    return SecretTable{{SortAndEvaluateCalls(request, KeepFirstRows(request, selector.GetSelectedRows()))}};
  };
  return WindowMethod{EstimateSelection(request, *brackets), evaluate};
}

}  // namespace tercet
