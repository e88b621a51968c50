#include "plan/tie_dependence.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

ColumnSet GetKeyColumns(const Window& window) {
  return GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
}

// True if `call` has one value in all peers, whatever their order.
bool IsEqualInPeers(const WindowCall& call) {
  if (HasProperty(call.call.function, FunctionProperty::kRanksPeers)) return true;
  return (call.call.function == Function::kAvg ||
          HasProperty(call.call.function,
                      FunctionProperty::kCountsRows | FunctionProperty::kSelfCombining)) &&
         (call.frame.is_range || (!call.frame.start && !call.frame.end));
}

// A floating-point sum depends on the order of its rows, so two evaluations may order its results
// differently.
bool HasFloatingPointAggregate(const PlanPtr& plan) {
  const auto is_inexact = [](const std::pair<AggregateCall, PlanColumn>& entry) {
    const auto& [call, result] = entry;
    return result.type == kDoubleType && call.function != Function::kMin && call.function != Function::kMax &&
           (call.function != Function::kAvg || call.arguments.front()->type == kDoubleType);
  };
  return std::ranges::any_of(
      ListNodes(plan), [&](const PlanPtr& node) { return std::ranges::any_of(ListCalls(node), is_inexact); });
}

bool IsOrderDependent(PlanAnalyzer& analyzer, const PlanPtr& node) {
  if (const auto* sort = node->GetIf<Sort>()) {
    return !analyzer.IsUnique(node->inputs.front(), GetPlainColumns(GetExpressions(*sort))) ||
           HasFloatingPointAggregate(node->inputs.front());
  }
  const auto* window = node->GetIf<Window>();
  if (window == nullptr) return false;
  const bool are_peers_identical =
      analyzer.IsDetermined(node->inputs.front(), GetKeyColumns(*window), GetColumns(node->inputs.front()));
  return (!are_peers_identical && !window->is_peer_order_irrelevant &&
          !std::ranges::all_of(window->calls, IsEqualInPeers) && CanHavePeers(analyzer, node)) ||
         HasFloatingPointAggregate(node->inputs.front());
}

}  // namespace

bool CanHavePeers(PlanAnalyzer& analyzer, const PlanPtr& node) {
  const Window& window = *node->GetIf<Window>();
  const ColumnSet keys = GetKeyColumns(window);
  return window.is_per_owner ? !analyzer.IsUniquePerOwner(node->inputs.front(), keys)
                             : !analyzer.IsUnique(node->inputs.front(), keys);
}

bool DependsOnTies(PlanAnalyzer& analyzer, const PlanPtr& plan) {
  return std::ranges::any_of(ListNodes(plan),
                             [&](const PlanPtr& node) { return IsOrderDependent(analyzer, node); });
}

std::vector<SortKey> BreakTies(PlanAnalyzer& analyzer, const PlanPtr& plan, std::vector<SortKey> keys,
                               const std::vector<ExpressionPtr>& tie_breakers) {
  for (const ExpressionPtr& tie_breaker : tie_breakers) {
    ColumnSet columns;
    for (const SortKey& key : keys) {
      if (key.expression->kind == ExpressionKind::kColumn) columns.insert(key.expression->column);
    }
    if (analyzer.IsUnique(plan, columns)) break;
    if (std::ranges::none_of(keys,
                             [&](const SortKey& key) { return AreEqual(key.expression, tie_breaker); })) {
      keys.push_back({.expression = tie_breaker});
    }
  }
  return keys;
}

std::vector<PlanColumn> ListTieBreakers(PlanAnalyzer& analyzer, const PlanPtr& input) {
  ColumnSet owner_columns;
  for (const PlanPtr& node : ListNodes(input)) {
    for (const auto& [column, values] : analyzer.GetPlacement(node).owner_columns)
      owner_columns.insert(column);
  }
  std::vector<PlanColumn> columns = input->columns;
  std::erase_if(columns, [](const PlanColumn& column) { return column.type.kind == TypeKind::kOther; });
  std::ranges::stable_partition(columns,
                                [&](const PlanColumn& column) { return !owner_columns.contains(column.id); });
  return columns;
}

}  // namespace tercet
