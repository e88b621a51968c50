#include "compiler/passes/break_window_ties.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet {
namespace {

bool DependsOnOrderOfPeers(const WindowCall& window_call) {
  static const std::set<std::string> kRanks = {"rank", "dense_rank", "percent_rank", "cume_dist"};
  static const std::set<std::string> kPositional = {"row_number",  "ntile",      "lag",      "lead",
                                                    "first_value", "last_value", "nth_value"};
  const auto& [call, frame] = window_call;
  if (kRanks.contains(call.function)) return false;
  return kPositional.contains(call.function) || (!frame.is_range && (frame.start || frame.end));
}

// The columns of `input` that its local subplans define as a constant per owner come last.
std::vector<PlanColumn> ListTieBreakers(const PlanPtr& input, PassContext& context) {
  ColumnSet owner_columns;
  for (const PlanPtr& node : ListNodes(input)) {
    for (const auto& [column, values] : context.analyzer.GetPlacement(node).owner_columns)
      owner_columns.insert(column);
  }
  std::vector<PlanColumn> columns = input->columns;
  std::erase_if(columns, [](const PlanColumn& column) { return column.type.kind == TypeKind::kOther; });
  std::ranges::stable_partition(columns,
                                [&](const PlanColumn& column) { return !owner_columns.contains(column.id); });
  return columns;
}

PlanPtr CompleteOrder(const PlanPtr& plan, const Window& window, PassContext& context) {
  if (!window.quantile_fractions.empty() || std::ranges::none_of(window.calls, DependsOnOrderOfPeers))
    return plan;
  PlanPtr result = plan->inputs.front();
  std::vector<SortKey> total_order = window.order;
  ColumnSet keys = GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
  for (const PlanColumn& column : ListTieBreakers(result, context)) {
    if (context.analyzer.IsDetermined(result, keys, {column.id})) continue;
    keys.insert(column.id);
    total_order.push_back({MakeColumn(column)});
  }
  if (total_order.size() == window.order.size()) return plan;
  for (const bool needs_total_order : {false, true}) {
    Window part = window;
    part.calls.clear();
    if (needs_total_order) part.order = total_order;
    std::vector<PlanColumn> columns = result->columns;
    for (size_t index = 0; index < window.calls.size(); ++index) {
      if (DependsOnOrderOfPeers(window.calls[index]) != needs_total_order) continue;
      part.calls.push_back(window.calls[index]);
      columns.push_back(plan->columns[plan->inputs.front()->columns.size() + index]);
    }
    if (!part.calls.empty()) result = MakeNode(std::move(part), {result}, std::move(columns));
  }
  return result;
}

}  // namespace

PlanPtr BreakWindowTies(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, CompleteOrder);
}

}  // namespace tercet
