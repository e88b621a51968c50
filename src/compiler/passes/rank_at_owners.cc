#include "compiler/passes/rank_at_owners.h"

#include <algorithm>
#include <span>

#include "compiler/passes/aggregate_algebra.h"
#include "plan/expression_traits.h"
#include "plan/tie_dependence.h"

namespace tercet {
namespace {

bool IsRank(const WindowCall& call) {
  const Function function = call.call.function;
  return function == Function::kRowNumber || function == Function::kRank || function == Function::kDenseRank;
}

// The rows of `input` for which `window`, with one call, is at most `limit` at their owner.
PlanPtr KeepOwnFirstRows(const PlanPtr& input, Window window, const BigInt& limit, PassContext& context) {
  window.is_per_owner = true;
  std::vector<PlanColumn> columns = input->columns;
  columns.push_back(context.MakeFreshColumn(kBigintType));
  if (window.calls.front().call.function == Function::kRowNumber &&
      CanHavePeers(context.analyzer, MakeNode(window, {input}, columns))) {
    const ColumnSet keys = GetPlainColumns(GetExpressions(window));
    for (const PlanColumn& column : input->columns) {
      if (!keys.contains(column.id)) window.order.push_back({MakeColumn(column)});
    }
  }
  return MakeFilter(MakeNode(std::move(window), {input}, columns),
                    MakePredicate(Function::kLessEqual, {MakeColumn(columns.back()), MakeInteger(limit)}));
}

PlanPtr RewriteFilter(const PlanPtr& plan, const Filter& /*filter*/, PassContext& context) {
  const PlanPtr& node = plan->inputs.front();
  const auto* original = node->GetIf<Window>();
  if (original == nullptr || !context.IsLocal(node->inputs.front()) ||
      !std::ranges::all_of(original->calls, IsRank))
    return plan;
  PlanPtr input = node->inputs.front();
  const std::span<const PlanColumn> ranks = std::span(node->columns).subspan(input->columns.size());
  const auto get_limit = [&](const PlanColumn& column) {
    return context.analyzer.GetColumnBounds(plan).at(column.id).range.maximum;
  };
  const auto rank = std::ranges::min_element(ranks, {}, get_limit);
  if (rank == ranks.end() ||
      get_limit(*rank) >= context.analyzer.GetColumnBounds(node).at(rank->id).range.maximum)
    return plan;
  Window window = *original;
  for (ExpressionPtr& partition : window.partitions) partition = context.AppendColumn(input, partition);
  const PlanPtr first_rows =
      KeepOwnFirstRows(input, {window.partitions, window.order, {window.calls[rank - ranks.begin()]}},
                       get_limit(*rank), context);
  const ColumnSet partitions = GetPlainColumns(window.partitions);
  const bool becomes_unique = context.analyzer.IsUniquePerOwner(first_rows, partitions) &&
                              !context.analyzer.IsUniquePerOwner(input, partitions);
  if (!becomes_unique && context.analyzer.GetRowBound(first_rows) >= context.analyzer.GetRowBound(input))
    return plan;
  return ReplaceInputs(plan, {RebuildNode(node, std::move(window), {first_rows})});
}

}  // namespace

PlanPtr RankAtOwners(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Filter>(plan, RewriteFilter);
}

}  // namespace tercet
