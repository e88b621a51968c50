#include "compiler/passes/ranking/break_window_ties.h"

#include <algorithm>
#include <iterator>

#include "common/error.h"
#include "compiler/passes/aggregation/call_rewriter.h"
#include "plan/analysis/representation_sensitivity.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

// One of the windows that replace the original.
struct WindowPart {
  void AddCall(WindowCall call, const PlanColumn& column) {
    window.calls.push_back(std::move(call));
    call_columns.push_back(column);
  }

  PlanPtr BuildNode(const PlanPtr& input) const {
    if (call_columns.empty()) return input;
    std::vector<PlanColumn> columns = input->columns;
    std::ranges::copy(call_columns, std::back_inserter(columns));
    return MakeNode(window, {input}, std::move(columns));
  }

  Window window;
  std::vector<PlanColumn> call_columns;
};

// Adds `window_call` to `ordered`, which has the total order. A RANGE frame there ends at the current row
// instead of its outermost peer, so `peers`, which has one partition per peer group, reads that peer's
// result.
void AddOrderDependentCall(const WindowCall& window_call, const PlanColumn& column, WindowPart& ordered,
                           WindowPart& peers, PassContext& context) {
  const auto& [call, frame] = window_call;
  const bool is_first = call.function == Function::kFirstValue;
  const bool is_nth = call.function == Function::kNthValue;
  const bool reads_peers = frame.is_range && (is_first || is_nth || call.function == Function::kLastValue);
  const bool depends_on_both_ends = is_nth || call.filter;
  if (reads_peers &&
      (depends_on_both_ends ? frame.start && frame.end : (is_first ? frame.start : frame.end).has_value())) {
    peers.AddCall({call, kWholePartition}, column);
  } else if (reads_peers && depends_on_both_ends && (frame.start || frame.end)) {
    if (is_nth && !GetColumns(call.arguments.back()).empty())
      throw UserError("nth_value over a RANGE frame with ties needs a constant position; use a ROWS frame");
    const PlanColumn row_result = context.MakeFreshColumn(column.type);
    ordered.AddCall({call, {.is_range = false, .start = frame.start, .end = frame.end}}, row_result);
    if (is_nth) {
      // Equal rows have different results, and the two windows may order them differently.
      const PlanColumn position = context.MakeFreshColumn(kBigintType);
      ordered.AddCall({.call = {Function::kRowNumber}}, position);
      peers.window.order.push_back({MakeColumn(position)});
    }
    peers.AddCall({{frame.start ? Function::kFirstValue : Function::kLastValue, {MakeColumn(row_result)}},
                   kWholePartition},
                  column);
  } else {
    ordered.AddCall(window_call, column);
  }
}

// DuckDB also orders the types that cannot be shared.
std::vector<PlanColumn> ListOrderableColumns(const PlanPtr& plan, PassContext& context) {
  const PlanPtr& input = plan->inputs.front();
  std::vector<PlanColumn> columns = ListTieBreakers(context.analyzer, input);
  if (!context.IsSecret(plan)) {
    std::ranges::copy_if(input->columns, std::back_inserter(columns),
                         [](const PlanColumn& column) { return column.type.kind == TypeKind::kOther; });
  }
  return columns;
}

// For a secret `plan`, a hash of each input column that cannot be shared. PushExpressions moves it to the
// owners.
std::vector<ExpressionPtr> HashUnshareableColumns(const PlanPtr& plan, PassContext& context) {
  std::vector<ExpressionPtr> hashes;
  for (const PlanColumn& column : plan->inputs.front()->columns) {
    if (column.type.kind == TypeKind::kOther && context.IsSecret(plan))
      hashes.push_back(MakeTieBreaker(MakeColumn(column)));
  }
  return hashes;
}

// The keys that order the equal values which differ in `sensitive_columns`, among the input of `plan`.
std::vector<ExpressionPtr> ListRepresentations(const PlanPtr& plan, const ColumnSet& sensitive_columns) {
  std::vector<ExpressionPtr> keys;
  for (const PlanColumn& column : plan->inputs.front()->columns) {
    if (!sensitive_columns.contains(column.id) || AreEqualValuesIdentical(column.type)) continue;
    keys.push_back(column.type == kDoubleType ? MakePredicate(Function::kSignbit, {MakeColumn(column)})
                                              : MakeTieBreaker(MakeColumn(column)));
  }
  return keys;
}

PlanPtr CompleteOrder(const PlanPtr& plan, const Window& window, const std::vector<ExpressionPtr>& last_keys,
                      PassContext& context) {
  if (window.is_peer_order_irrelevant || !window.quantile_fractions.empty() ||
      std::ranges::none_of(window.calls, DependsOnOrderOfPeers))
    return plan;
  const PlanPtr& input = plan->inputs.front();
  WindowPart unchanged{window};
  unchanged.window.calls.clear();
  WindowPart ordered = unchanged;
  WindowPart peers{{.partitions = GetExpressions(Window{window.partitions, window.order}),
                    .is_per_owner = window.is_per_owner}};
  ColumnSet keys = GetPlainColumns(peers.window.partitions);
  for (const PlanColumn& column : ListOrderableColumns(plan, context)) {
    if (context.analyzer.IsDetermined(input, keys, {column.id})) continue;
    keys.insert(column.id);
    ordered.window.order.push_back({MakeColumn(column)});
    peers.window.order.push_back({MakeColumn(column)});
  }
  for (const ExpressionPtr& key : last_keys) {
    if (!ObservesSignOfZero(key) && context.analyzer.IsDetermined(input, keys, GetColumns(key))) continue;
    ordered.window.order.push_back({key});
    peers.window.order.push_back({key});
  }
  if (peers.window.order.empty()) return plan;
  for (size_t index = 0; index < window.calls.size(); ++index) {
    const PlanColumn& column = plan->columns[input->columns.size() + index];
    if (DependsOnOrderOfPeers(window.calls[index])) {
      AddOrderDependentCall(window.calls[index], column, ordered, peers, context);
    } else {
      unchanged.AddCall(window.calls[index], column);
    }
  }
  return peers.BuildNode(ordered.BuildNode(unchanged.BuildNode(input)));
}

}  // namespace

bool CanTieOnEqualValues(const PlanPtr& node, const ColumnSet& sensitive_columns, PassContext& context) {
  if (node->inputs.empty() || ListRepresentations(node, sensitive_columns).empty()) return false;
  if (const auto* sort = node->GetIf<Sort>()) {
    return !sort->barrier_id && (sort->limit || sort->offset > 0) &&
           !context.analyzer.IsUnique(node->inputs.front(), GetPlainColumns(GetExpressions(*sort)));
  }
  const auto* window = node->GetIf<Window>();
  return window != nullptr && !window->is_peer_order_irrelevant &&
         std::ranges::any_of(window->calls, DependsOnOrderOfPeers) && CanHavePeers(context.analyzer, node);
}

PlanPtr BreakNodeTies(const PlanPtr& node, const ColumnSet& sensitive_columns, PassContext& context) {
  if (!CanTieOnEqualValues(node, sensitive_columns, context) && !HasTies(context.analyzer, node)) return node;
  std::vector<ExpressionPtr> last_keys = HashUnshareableColumns(node, context);
  for (const ExpressionPtr& key : ListRepresentations(node, sensitive_columns)) FindOrAppend(last_keys, key);
  if (const auto* window = node->GetIf<Window>()) return CompleteOrder(node, *window, last_keys, context);
  Sort sort = *node->GetIf<Sort>();
  sort.keys = BreakTies(context.analyzer, node->inputs.front(), sort.keys,
                        MakeColumns(ListOrderableColumns(node, context)));
  sort.keys = BreakTies(context.analyzer, node->inputs.front(), sort.keys, last_keys);
  return RebuildNode(node, std::move(sort), node->inputs);
}

PlanPtr BreakWindowTies(const PlanPtr& plan, PassContext& context) {
  const ColumnSet sensitive_columns = FindRepresentationSensitiveColumns(plan);
  return TransformBottomUp(plan, [&](const PlanPtr& node) {
    if (context.IsPublic(node)) return node;
    const auto* window = node->GetIf<Window>();
    // Rewrites copy a limit without ties freely.
    if (CanTieOnEqualValues(node, sensitive_columns, context) &&
        (window != nullptr || !HasTies(context.analyzer, node)))
      return BreakNodeTies(node, sensitive_columns, context);
    return window != nullptr ? CompleteOrder(node, *window, {}, context) : node;
  });
}

}  // namespace tercet
