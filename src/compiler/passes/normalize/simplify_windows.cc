#include "compiler/passes/normalize/simplify_windows.h"

#include <algorithm>

#include "plan/canonical_plan.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

PlanPtr MergeCalls(const PlanPtr& plan, const Window& window, PassContext& /*context*/) {
  Window merged = window;
  merged.calls.clear();
  std::vector<PlanColumn> columns = plan->inputs.front()->columns;
  const size_t first_call = columns.size();
  Substitution duplicates;
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const WindowCall& call = window.calls[index];
    const auto equal_call = std::ranges::find_if(merged.calls, [&](const WindowCall& other) {
      return other.frame == call.frame && GetFingerprint(other.call) == GetFingerprint(call.call);
    });
    const PlanColumn& column = plan->columns[first_call + index];
    if (equal_call != merged.calls.end()) {
      duplicates[column.id] = MakeColumn(columns[first_call + (equal_call - merged.calls.begin())]);
    } else {
      merged.calls.push_back(call);
      columns.push_back(column);
    }
  }
  if (duplicates.empty()) return plan;
  return MakeProjection(MakeNode(std::move(merged), plan->inputs, std::move(columns)), plan->columns,
                        duplicates);
}

// True if `root` outputs `column`, or an operator above the one that defines `anchor` reads it.
bool IsReadAbove(const PlanPtr& root, ColumnId anchor, ColumnId column) {
  std::set<PlanPtr> path;
  for (const PlanPtr& node : ListNodes(root)) {
    const auto input =
        std::ranges::find_if(node->inputs, [&](const PlanPtr& plan) { return path.contains(plan); });
    if (input != node->inputs.end() || GetColumns(node).contains(anchor)) path.insert(node);
    if (input == node->inputs.end()) continue;
    if ((node->GetIf<Union>() != nullptr ? GetColumns(*input) : GetReferencedColumns(node->op))
            .contains(column))
      return true;
  }
  return GetColumns(root).contains(column);
}

// Rewrites `call`, of a window without peers, so that peers would not change it. False if that is impossible.
bool IgnorePeers(WindowCall& call) {
  Function& function = call.call.function;
  if (function == Function::kRank || function == Function::kDenseRank) function = Function::kRowNumber;
  call.frame.is_range = false;
  return function != Function::kPercentRank && function != Function::kCumeDist;
}

}  // namespace

PlanPtr MergeWindowCalls(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, MergeCalls);
}

PlanPtr RemoveTieBreakers(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Window>(plan, [&](const PlanPtr& node, Window window, PassContext&) {
    if (window.calls.empty() || window.order.size() < 2 || !IsColumn(window.order.back().expression) ||
        CanHavePeers(context.analyzer, node))
      return node;
    const ColumnId tie_breaker = window.order.back().expression->column;
    window.order.pop_back();
    const PlanPtr& input = node->inputs.front();
    ColumnSet read_columns = GetColumns(input);
    std::erase_if(read_columns, [&](ColumnId column) {
      return !GetReferencedColumns(window).contains(column) &&
             !IsReadAbove(plan, node->columns.back().id, column);
    });
    const ColumnSet keys = GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
    // Peers may differ in the sign of a zero.
    const auto can_differ = [&](ColumnId column) {
      return !AreEqualValuesIdentical(FindColumn(input, column).type) &&
             (GetReferencedColumns(Window{.calls = window.calls}).contains(column) ||
              IsReadAbove(plan, node->columns.back().id, column));
    };
    if (read_columns.contains(tie_breaker) || std::ranges::any_of(read_columns, can_differ) ||
        !context.analyzer.IsDetermined(input, keys, read_columns) ||
        !std::ranges::all_of(window.calls, IgnorePeers))
      return node;
    return RebuildNode(node, std::move(window),
                       {SelectColumns(input, {read_columns.begin(), read_columns.end()})});
  });
}

}  // namespace tercet
