#include "compiler/passes/joins/enumerate_join_values.h"

#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/sweep_condition.h"
#include "secure/block.h"
#include "secure/inputs/keyed_relation.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxValueCount = 128;

// The one column that `condition` reads of input `side`, if it has a domain, and if `condition` also reads
// the other input, which is local.
std::optional<PlanColumn> FindEnumerableColumn(const PlanPtr& plan, const ExpressionPtr& condition, size_t side,
                                               PassContext& context) {
  const PlanPtr& list = plan->inputs[side];
  const PlanPtr& rows = plan->inputs[1 - side];
  ColumnSet columns = GetColumns(condition);
  for (const PlanColumn& column : rows->columns) columns.erase(column.id);
  if (!context.IsLocal(rows) || columns.size() != 1 || columns == GetColumns(condition)) return std::nullopt;
  const PlanColumn& column = FindColumn(list, *columns.begin());
  if (column.type == kDoubleType || !context.analyzer.GetColumnBounds(list).at(column.id).domain) return std::nullopt;
  return column;
}

// Replaces `condition` of the Join `plan`, whose remainder is `other_conjuncts`, by an equality on `column` of
// input `side`. Null if that has more than `max_value_count` values, or if `condition` can fail.
PlanPtr EnumerateColumn(const PlanPtr& plan, const ExpressionPtr& condition,
                        std::vector<ExpressionPtr> other_conjuncts, size_t side, const PlanColumn& column,
                        uint64_t max_value_count, PassContext& context) {
  const ValueBounds& bounds = context.analyzer.GetColumnBounds(plan->inputs[side]).at(column.id);
  if (bounds.domain->size() > max_value_count) return nullptr;
  Values values;
  for (const SqlValue& value : ListPossibleValues(bounds)) values.rows.push_back({value});
  const PlanColumn copy = context.MakeFreshColumn(column.type);
  const ExpressionPtr local_condition = Substitute(condition, {{column.id, MakeColumn(copy)}});
  std::vector<PlanPtr> inputs = plan->inputs;
  const PlanPtr pairs =
      MakeJoin(JoinType::kInner, inputs[1 - side], MakeNode(std::move(values), {}, {copy}), MakeBoolean(true));
  // Owners also test the values that input `side` lacks.
  if (CanRaiseError(local_condition, pairs, context.analyzer)) return nullptr;
  inputs[1 - side] = RebuildNode(pairs, Join{JoinType::kInner, local_condition}, pairs->inputs);
  other_conjuncts.push_back(MakePredicate(Function::kIsNotDistinctFrom, {MakeColumn(copy), MakeColumn(column)}));
  // A short list is the build side.
  if (other_conjuncts.size() == 1 && side == 0) std::swap(inputs[0], inputs[1]);
  return RebuildNode(plan, Join{plan->GetIf<Join>()->type, MakeConjunction(std::move(other_conjuncts))}, inputs);
}

PlanPtr EnumerateValues(const PlanPtr& plan, const Join& join, PassContext& context) {
  if (join.type != JoinType::kInner ||
      !GetEquiJoinKeys(join.condition, plan->inputs[0], plan->inputs[1]).left.empty())
    return plan;
  for (const size_t side : {1, 0}) {
    const std::optional<PlanColumn> column = FindEnumerableColumn(plan, join.condition, side, context);
    if (!column) continue;
    // A list of fewer rows than values, such as a maximum, costs less as it is.
    const uint64_t max_value_count = std::min(kMaxValueCount, context.analyzer.GetRowBound(plan->inputs[side]));
    if (PlanPtr result = EnumerateColumn(plan, join.condition, {}, side, *column, max_value_count, context))
      return result;
  }
  return plan;
}

}  // namespace

PlanPtr EnumerateComparedValues(const PlanPtr& plan, const ColumnSet& kept_columns, PassContext& context) {
  const Join& join = *plan->GetIf<Join>();
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, plan->inputs[0], plan->inputs[1]);
  if (!context.IsSecret(plan) || keys.left.empty()) return nullptr;
  ColumnSet owner_columns;
  for (const PlanPtr& input : plan->inputs) {
    for (const auto& [column, values] : context.analyzer.GetPlacement(input).owner_columns)
      owner_columns.insert(column);
  }
  std::vector<ExpressionPtr> comparisons;
  std::vector<ExpressionPtr> others;
  for (const ExpressionPtr& conjunct : SplitConjunction(join.condition)) {
    const bool is_other = Intersects(GetColumns(conjunct), owner_columns) || ContainsEqual(keys.conjuncts, conjunct);
    (is_other ? others : comparisons).push_back(conjunct);
  }
  const ExpressionPtr condition = MakeConjunction(std::move(comparisons));
  for (const size_t side : {0, 1}) {
    if (join.type == JoinType::kFull || (side == 1 && join.type != JoinType::kInner)) break;
    const std::optional<PlanColumn> column = FindEnumerableColumn(plan, condition, side, context);
    if (!column) continue;
    ColumnSet compared_columns = GetColumns(condition);
    compared_columns.erase(column->id);
    if (Intersects(compared_columns, kept_columns) ||
        BoundRowsPerKey(join.condition, plan->inputs[0], plan->inputs[1], context.analyzer) <= kMaxLookedUpRowsPerKey)
      continue;
    PlanPtr result = EnumerateColumn(plan, condition, others, side, *column, kMaxPivotValues, context);
    if (result && context.ChooseRewrite("enumerate compared values", plan->inputs[1 - side], true)) return result;
  }
  return nullptr;
}

PlanPtr EnumerateJoinValues(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, EnumerateValues);
}

}  // namespace tercet
