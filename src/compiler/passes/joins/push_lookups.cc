#include "compiler/passes/joins/push_lookups.h"

#include <algorithm>
#include <ranges>

#include "compiler/passes/aggregation/aggregate_algebra.h"
#include "compiler/passes/joins/join_keys.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/substitution_size.h"
#include "secure/joins/join_method.h"

namespace tercet {
namespace {

// Joins `relation`, which is unique on its first `key_count` columns, to the local subplan that has the other
// keys. The operators above that subplan carry the other columns.
class LookupPusher {
 public:
  LookupPusher(PlanPtr relation, size_t key_count, PassContext& context)
      : relation_(std::move(relation)), key_count_(key_count), context_(context) {}

  // `plan` with the columns of the relation's row that satisfies the equalities `condition`. Null if the
  // relation's owners lack the key, or if the rows can stay on an index of it. `is_reordered` holds below an
  // operator that gives up an index.
  PlanPtr PushInto(const PlanPtr& plan, const ExpressionPtr& condition, bool is_reordered) const {
    const ColumnSet key = GetProbeColumns(condition);
    if (key.empty() || !std::ranges::includes(GetColumns(plan), key) || CanFail(condition)) return nullptr;
    if (!context_.IsSecret(plan)) return JoinAtOwner(plan, condition, is_reordered);
    if (plan->GetIf<Union>() != nullptr) return nullptr;
    if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr)
      return PushThroughDefinitions(plan, condition, is_reordered);
    const auto* join = plan->GetIf<Join>();
    is_reordered |= join == nullptr && plan->GetIf<Filter>() == nullptr;
    for (size_t side = 0; side < plan->inputs.size(); ++side) {
      if (join != nullptr && IsNullSupplying(join->type, side) && !RejectsNulls(condition, key)) continue;
      std::vector<PlanPtr> inputs = plan->inputs;
      inputs[side] =
          PushInto(inputs[side], Substitute(condition, MapToEqualValues(plan, side)), is_reordered);
      if (inputs[side]) return ReplaceInputs(plan, std::move(inputs));
    }
    return nullptr;
  }

 private:
  ColumnSet GetProbeColumns(const ExpressionPtr& condition) const {
    ColumnSet columns = GetColumns(condition);
    for (const PlanColumn& column : relation_->columns) columns.erase(column.id);
    return columns;
  }

  PlanPtr JoinAtOwner(const PlanPtr& plan, const ExpressionPtr& condition, bool is_reordered) const {
    PlanAnalyzer& analyzer = context_.analyzer;
    const std::set<std::string>& owners = analyzer.GetPlacement(plan).owners;
    const std::vector<ExpressionPtr> keys = GetEquiJoinKeys(condition, plan, relation_).left;
    const auto can_raise = [&](const ExpressionPtr& key) { return CanRaiseError(key, plan, analyzer); };
    const bool stays_on_index =
        !is_reordered && owners.size() == 1 && analyzer.IsUnique(plan, GetPlainColumns(keys));
    if (owners != analyzer.GetPlacement(relation_).owners || stays_on_index ||
        std::ranges::any_of(keys, can_raise))
      return nullptr;
    const PlanPtr join = MakeJoin(JoinType::kLeft, plan, relation_, condition);
    return context_.IsLocal(join) ? join : nullptr;
  }

  PlanPtr PushThroughDefinitions(const PlanPtr& plan, const ExpressionPtr& condition,
                                 bool is_reordered) const {
    const Substitution definitions = GetDefinitions(plan);
    if (!std::ranges::all_of(GetProbeColumns(condition),
                             [&](ColumnId column) { return definitions.contains(column); }) ||
        !CanSubstitute({condition}, definitions))
      return nullptr;
    PlanNode node = *plan;
    node.inputs = {PushInto(plan->inputs.front(), Substitute(condition, definitions), is_reordered)};
    if (!node.inputs.front()) return nullptr;
    auto* project = std::get_if<Project>(&node.op);
    std::vector<ExpressionPtr>& expressions =
        project != nullptr ? project->expressions : std::get<Aggregate>(node.op).groups;
    for (const PlanColumn& column : relation_->columns | std::views::drop(key_count_)) {
      node.columns.insert(node.columns.begin() + std::ssize(expressions), column);
      expressions.push_back(MakeColumn(column));
    }
    return MakeNode(std::move(node.op), std::move(node.inputs), std::move(node.columns));
  }

  PlanPtr relation_;
  size_t key_count_;
  PassContext& context_;
};

// Null unless the equalities `keys` of the join `plan` are a lookup in `relation` that can move into `rows`.
PlanPtr PushLookupByKeys(const PlanPtr& plan, const PlanPtr& rows, const PlanPtr& relation,
                         const EquiJoinKeys& keys, PassContext& context) {
  const Join& join = *plan->GetIf<Join>();
  std::vector<ExpressionPtr> residuals = ListResiduals(join, keys);
  if (std::ranges::any_of(residuals, CanFail) || (join.type != JoinType::kInner && !residuals.empty()) ||
      !context.analyzer.IsUnique(relation, GetPlainColumns(keys.right)))
    return nullptr;
  Substitution definitions;
  const PlanPtr copy = context.CopyPlan(relation, definitions);
  std::vector<PlanColumn> columns;
  std::vector<ExpressionPtr> equalities;
  Substitution key_values;
  for (size_t index = 0; index < keys.left.size(); ++index) {
    const ExpressionPtr& key = keys.right[index];
    if (keys.conjuncts[index]->function != Function::kEqual || !IsColumn(key) ||
        key->type != keys.left[index]->type || !AreEqualValuesIdentical(key->type))
      return nullptr;
    definitions[columns.emplace_back(context.MakeFreshColumn(key->type)).id] = definitions.at(key->column);
    equalities.push_back(MakePredicate(Function::kEqual, {keys.left[index], MakeColumn(columns.back())}));
    key_values[key->column] = keys.left[index];
  }
  const ExpressionPtr mark = MakeColumn(columns.emplace_back(context.MakeFreshColumn(kBooleanType)));
  definitions[mark->column] = MakeBoolean(true);
  std::ranges::copy_if(relation->columns, std::back_inserter(columns),
                       [&](const PlanColumn& column) { return !key_values.contains(column.id); });
  const PlanPtr extended = LookupPusher(MakeProjection(copy, columns, definitions), keys.left.size(), context)
                               .PushInto(rows, MakeConjunction(std::move(equalities)), false);
  if (!extended) return nullptr;
  const ExpressionPtr has_match = MakePredicate(Function::kIsNotNull, {mark});
  if (join.type == JoinType::kMark)
    return MakeProjection(extended, plan->columns, {{plan->columns.back().id, has_match}});
  if (join.type == JoinType::kAnti) return MakeFilter(extended, MakePredicate(Function::kIsNull, {mark}));
  if (join.type == JoinType::kLeft) {
    for (auto& [column, value] : key_values) value = ApplyFilter(value, has_match);
    return MakeProjection(extended, plan->columns, key_values);
  }
  return MakeFilter(MakeProjection(MakeFilter(extended, has_match), plan->columns, key_values),
                    MakeConjunction(std::move(residuals)));
}

// Null unless input `side` of the join `plan` is a lookup that can move into the other input.
PlanPtr PushLookupSide(const PlanPtr& plan, const Join& join, size_t side, PassContext& context) {
  PlanAnalyzer& analyzer = context.analyzer;
  const PlanPtr& rows = plan->inputs[1 - side];
  const PlanPtr& relation = plan->inputs[side];
  if (!context.IsLocal(relation) || !context.IsSecret(rows) ||
      analyzer.GetRowBound(rows) <=
          std::min<uint64_t>(kMaxSearchedKeyCount, analyzer.GetRowBound(relation) / 2))
    return nullptr;
  // One row per owner is constant in each block, and costs nothing to look up on shares.
  if (analyzer.IsUniquePerOwner(relation, {})) return nullptr;
  std::vector<ExpressionPtr> conditions = SplitConjunction(join.condition);
  if (conditions.size() > 1) conditions.push_back(join.condition);
  for (const ExpressionPtr& condition : conditions) {
    if (PlanPtr pushed =
            PushLookupByKeys(plan, rows, relation, GetEquiJoinKeys(condition, rows, relation), context))
      return pushed;
  }
  return nullptr;
}

}  // namespace

PlanPtr PushLookups(const PlanPtr& plan, PassContext& context) {
  // A column that only the relation's own filter reads is not worth carrying.
  ColumnSet used = GetColumns(plan);
  for (const PlanPtr& node : ListNodes(plan)) {
    if (context.IsSecret(node)) used.merge(GetReferencedColumns(node->op));
    if (node->GetIf<Union>() == nullptr) continue;
    for (const PlanPtr& input : node->inputs) used.merge(GetColumns(input));
  }
  const auto select_used = [&](const PlanPtr& input) {
    std::vector<PlanColumn> columns = input->columns;
    std::erase_if(columns, [&](const PlanColumn& column) { return !used.contains(column.id); });
    return context.IsLocal(input) ? MakeProjection(input, columns, {}) : input;
  };
  const PlanPtr rewritten =
      context.RewriteSecretNodes<Join>(plan, [&](const PlanPtr& node, const Join& join, PassContext&) {
        if (join.type == JoinType::kFull) return node;
        const PlanPtr pruned = MapInputs(node, select_used);
        PlanPtr pushed = PushLookupSide(pruned, join, 1, context);
        if (!pushed && join.type == JoinType::kInner) pushed = PushLookupSide(pruned, join, 0, context);
        return pushed ? pushed : node;
      });
  return rewritten != plan && context.decisions.ChooseBoolean({DecisionKind::kRewrite, "push lookups"}, true)
             ? rewritten
             : plan;
}

}  // namespace tercet
