#include "compiler/passes/joins/enumerate_join_values.h"

#include "plan/analysis/overflow.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "secure/block.h"

namespace tercet {
namespace {

constexpr uint64_t kMaxValueCount = 128;

// Null unless the condition reads one column of input `side`, which is a short list of its values.
PlanPtr EnumerateSide(const PlanPtr& plan, const Join& join, size_t side, PassContext& context) {
  const PlanPtr& list = plan->inputs[side];
  const PlanPtr& rows = plan->inputs[1 - side];
  ColumnSet columns = GetColumns(join.condition);
  for (const PlanColumn& column : rows->columns) columns.erase(column.id);
  if (!context.IsLocal(rows) || columns.size() != 1 || columns == GetColumns(join.condition)) return nullptr;
  const PlanColumn& column = FindColumn(list, *columns.begin());
  const ValueBounds& bounds = context.analyzer.GetColumnBounds(list).at(column.id);
  // A list of fewer rows than values, such as a maximum, costs less as it is.
  if (!bounds.domain || !AreEqualValuesIdentical(column.type) ||
      bounds.domain->size() > std::min(kMaxValueCount, context.analyzer.GetRowBound(list)))
    return nullptr;
  Values values;
  for (const SqlValue& value : ListPossibleValues(bounds)) values.rows.push_back({value});
  const PlanColumn copy = context.MakeFreshColumn(column.type);
  const ExpressionPtr condition = Substitute(join.condition, {{column.id, MakeColumn(copy)}});
  const PlanPtr pairs =
      MakeJoin(JoinType::kInner, rows, MakeNode(std::move(values), {}, {copy}), MakeBoolean(true));
  // Owners also test the values that `list` lacks.
  if (CanRaiseError(condition, pairs, context.analyzer)) return nullptr;
  return MakeJoin(JoinType::kInner, RebuildNode(pairs, Join{JoinType::kInner, condition}, pairs->inputs),
                  list, MakePredicate(Function::kIsNotDistinctFrom, {MakeColumn(copy), MakeColumn(column)}));
}

PlanPtr EnumerateValues(const PlanPtr& plan, const Join& join, PassContext& context) {
  if (join.type != JoinType::kInner ||
      !GetEquiJoinKeys(join.condition, plan->inputs[0], plan->inputs[1]).left.empty())
    return plan;
  for (const size_t side : {1, 0}) {
    if (PlanPtr result = EnumerateSide(plan, join, side, context)) return result;
  }
  return plan;
}

}  // namespace

PlanPtr EnumerateJoinValues(const PlanPtr& plan, PassContext& context) {
  return context.RewriteSecretNodes<Join>(plan, EnumerateValues);
}

}  // namespace tercet
