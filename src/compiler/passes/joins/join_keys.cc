#include "compiler/passes/joins/join_keys.h"

#include <algorithm>

#include "compiler/passes/placement/column_path.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"

namespace tercet {

ColumnSet GetJoinKeyColumns(const PlanPtr& join, size_t side) {
  return GetPlainColumns(
      GetEquiJoinKeys(join->GetIf<Join>()->condition, join->inputs[side], join->inputs[1 - side]).left);
}

std::vector<ExpressionPtr> ListResiduals(const Join& join, const EquiJoinKeys& keys) {
  std::vector<ExpressionPtr> residuals = SplitConjunction(join.condition);
  std::erase_if(residuals,
                [&](const ExpressionPtr& conjunct) { return ContainsEqual(keys.conjuncts, conjunct); });
  return residuals;
}

bool IsUniqueOnJoinKey(const PlanPtr& join, size_t side, PlanAnalyzer& analyzer) {
  return analyzer.IsUnique(join->inputs[side], GetJoinKeyColumns(join, side));
}

bool IsLookup(const PlanPtr& join, size_t side, PlanAnalyzer& analyzer) {
  const JoinType type = join->GetIf<Join>()->type;
  if (type == JoinType::kFull || (type != JoinType::kInner && side == 0)) return false;
  return type > JoinType::kFull || IsUniqueOnJoinKey(join, side, analyzer);
}

bool IsSecretManyToManyJoin(const PlanPtr& plan, PassContext& context) {
  const auto* join = plan->GetIf<Join>();
  return join != nullptr && join->type == JoinType::kInner && context.IsSecret(plan) &&
         !IsUniqueOnJoinKey(plan, 0, context.analyzer) && !IsUniqueOnJoinKey(plan, 1, context.analyzer);
}

Substitution MapToEqualValues(const PlanPtr& plan, size_t side) {
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type != JoinType::kInner) return {};
  const auto [own, other, conjuncts] =
      GetEquiJoinKeys(join->condition, plan->inputs[side], plan->inputs[1 - side]);
  Substitution equal_values;
  for (size_t index = 0; index < own.size(); ++index) {
    if (IsColumn(other[index]) && own[index]->type == other[index]->type &&
        AreEqualValuesIdentical(own[index]->type))
      equal_values[other[index]->column] = own[index];
  }
  return equal_values;
}

bool IsAlignedBy(const PlanPtr& plan, ColumnId column, PassContext& context) {
  return std::ranges::any_of(TraceColumnPath(plan, column), [&](const ColumnStep& step) {
    const bool is_join_key = step.node->GetIf<Join>() != nullptr &&
                             GetJoinKeyColumns(step.node, step.input).contains(step.input_column);
    return context.IsSecret(step.node) && (is_join_key || step.node->GetIf<Aggregate>() != nullptr);
  });
}

}  // namespace tercet
