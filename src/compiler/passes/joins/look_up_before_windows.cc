#include "compiler/passes/joins/look_up_before_windows.h"

#include <algorithm>

#include "compiler/passes/joins/join_keys.h"
#include "plan/analysis/overflow.h"
#include "plan/signed_zero.h"

namespace tercet {
namespace {

// A window over one block per value of its order moves no row, so further columns cost it nothing.
bool IsOrderedByBlocks(const PlanPtr& plan, PassContext& context) {
  const Window& window = *plan->GetIf<Window>();
  const PlanPtr& input = plan->inputs.front();
  ColumnSet columns = GetPlainColumns(window.partitions);
  for (const SortKey& key : window.order) {
    if (!context.analyzer.GetBounds(input, key.expression).domain) return false;
    columns.merge(GetPlainColumns({key.expression}));
  }
  return context.IsSecret(input) && context.analyzer.IsUnique(input, columns);
}

// `rows`, which is input `side` of `join` or below its filters, with that join under its window. Null if the
// join cannot move.
PlanPtr JoinBelowWindow(const PlanPtr& join, size_t side, const PlanPtr& rows, PassContext& context) {
  const auto* window = rows->GetIf<Window>();
  if (!context.IsSecret(rows) || (window == nullptr && rows->GetIf<Filter>() == nullptr)) return nullptr;
  if (window != nullptr) {
    ColumnSet columns = GetColumns(join->inputs[1 - side]);
    for (const ExpressionPtr& partition : window->partitions) {
      // Equal DOUBLEs can differ: 0.0 and -0.0.
      if (IsColumn(partition) && AreEqualValuesIdentical(partition->type)) columns.insert(partition->column);
    }
    if (!ReadsOnly(join->GetIf<Join>()->condition, columns) || !IsOrderedByBlocks(rows, context))
      return nullptr;
  }
  PlanPtr joined = JoinBelowWindow(join, side, rows->inputs.front(), context);
  if (!joined && window != nullptr) {
    std::vector<PlanPtr> inputs = join->inputs;
    inputs[side] = rows->inputs.front();
    joined = ReplaceInputs(join, std::move(inputs));
  }
  return joined ? ReplaceInputs(rows, {joined}) : nullptr;
}

PlanPtr MoveLookup(const PlanPtr& plan, const Join& join, PassContext& context) {
  // The join will see the rows that a filter has removed, so its condition must not raise an error.
  if (join.type != JoinType::kInner || CanRaiseError(join.condition)) return plan;
  PlanAnalyzer& analyzer = context.analyzer;
  for (const size_t side : {0, 1}) {
    PlanPtr moved = JoinBelowWindow(plan, side, plan->inputs[side], context);
    if (moved && IsLookup(plan, 1 - side, analyzer) &&
        analyzer.GetRowBound(plan->inputs[1 - side]) <
            analyzer.GetDistinctBound(plan->inputs[side], GetJoinKeyColumns(plan, side)))
      return moved;
  }
  return plan;
}

}  // namespace

PlanPtr LookUpBeforeWindows(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, MoveLookup);
}

}  // namespace tercet
