#include "plan/tie_dependence.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

ColumnSet GetKeyColumns(const Window& window) {
  return GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
}

}  // namespace

bool DependsOnOrderOfPeers(const WindowCall& window_call) {
  const auto& [call, frame] = window_call;
  if (HasProperty(call.function, FunctionProperty::kRanksPeers)) return false;
  return HasProperty(call.function, FunctionProperty::kPositional) ||
         (!frame.is_range && (frame.start || frame.end));
}

bool CanHavePeers(PlanAnalyzer& analyzer, const PlanPtr& node) {
  const Window& window = *node->GetIf<Window>();
  const ColumnSet keys = GetKeyColumns(window);
  return window.is_per_owner ? !analyzer.IsUniquePerOwner(node->inputs.front(), keys)
                             : !analyzer.IsUnique(node->inputs.front(), keys);
}

bool HasTies(PlanAnalyzer& analyzer, const PlanPtr& node) {
  const auto are_distinguishable = [&](const ColumnSet& keys) {
    return !analyzer.IsDetermined(node->inputs.front(), keys, GetColumns(node->inputs.front()));
  };
  if (const auto* sort = node->GetIf<Sort>()) {
    const ColumnSet keys = GetPlainColumns(GetExpressions(*sort));
    return !sort->barrier_id && (sort->limit || sort->offset > 0) &&
           !analyzer.IsUnique(node->inputs.front(), keys) && are_distinguishable(keys);
  }
  const auto* window = node->GetIf<Window>();
  return window != nullptr && !window->is_peer_order_irrelevant &&
         std::ranges::any_of(window->calls, DependsOnOrderOfPeers) && CanHavePeers(analyzer, node) &&
         are_distinguishable(GetKeyColumns(*window));
}

bool DependsOnTies(PlanAnalyzer& analyzer, const PlanPtr& plan) {
  return std::ranges::any_of(ListNodes(plan), [&](const PlanPtr& node) { return HasTies(analyzer, node); });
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

ExpressionPtr MakeTieBreaker(const ExpressionPtr& value) {
  if (value->type.kind != TypeKind::kOther) return value;
  return MakeFunction(Function::kHash, {MakeCast(value, kVarcharType)}, ParseType("UBIGINT"));
}

}  // namespace tercet
