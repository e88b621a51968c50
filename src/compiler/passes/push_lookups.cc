#include "compiler/passes/push_lookups.h"

#include <algorithm>
#include <ranges>

#include "compiler/passes/join_keys.h"
#include "plan/analysis/overflow.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "secure/joins/join_method.h"

namespace tercet {
namespace {

// Joins `relation`, which is unique on its first column, to the local subplan that has the other key. The
// operators above that subplan carry the other columns.
class LookupPusher {
 public:
  LookupPusher(PlanPtr relation, PassContext& context) : relation_(std::move(relation)), context_(context) {}

  // `plan` with the columns of the relation's row for `key`. Null if the relation's owner lacks the key, or
  // if the rows can stay on an index of it. `is_reordered` holds below an operator that gives up an index.
  PlanPtr PushInto(const PlanPtr& plan, const ExpressionPtr& key, bool is_reordered) const {
    if (!ReadsOnly(key, GetColumns(plan)) || CanFail(key)) return nullptr;
    if (!context_.IsSecret(plan)) return JoinAtOwner(plan, key, is_reordered);
    if (plan->GetIf<Union>() != nullptr) return nullptr;
    if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr)
      return PushThroughDefinitions(plan, key, is_reordered);
    const auto* join = plan->GetIf<Join>();
    is_reordered |= join == nullptr && plan->GetIf<Filter>() == nullptr;
    for (size_t side = 0; side < plan->inputs.size(); ++side) {
      const bool is_padded = join != nullptr && IsNullSupplying(join->type, side);
      if (is_padded && !IsNullConstant(SubstituteNulls(key, GetColumns(key)))) continue;
      std::vector<PlanPtr> inputs = plan->inputs;
      inputs[side] = PushInto(inputs[side], Substitute(key, MapToEqualValues(plan, side)), is_reordered);
      if (inputs[side]) return ReplaceInputs(plan, std::move(inputs));
    }
    return nullptr;
  }

 private:
  PlanPtr JoinAtOwner(const PlanPtr& plan, const ExpressionPtr& key, bool is_reordered) const {
    PlanAnalyzer& analyzer = context_.analyzer;
    if (analyzer.GetPlacement(plan).owners != analyzer.GetPlacement(relation_).owners ||
        CanRaiseError(key, plan, analyzer) ||
        (!is_reordered && analyzer.IsUnique(plan, GetPlainColumns({key}))))
      return nullptr;
    return MakeJoin(JoinType::kLeft, plan, relation_,
                    MakePredicate(Function::kEqual, {key, MakeColumn(relation_->columns.front())}));
  }

  PlanPtr PushThroughDefinitions(const PlanPtr& plan, const ExpressionPtr& key, bool is_reordered) const {
    const Substitution definitions = GetDefinitions(plan);
    if (!std::ranges::all_of(GetColumns(key), [&](ColumnId column) { return definitions.contains(column); }))
      return nullptr;
    const ExpressionPtr input_key = Substitute(key, definitions);
    if (GetColumns(input_key).empty()) return nullptr;
    PlanNode node = *plan;
    node.inputs = {PushInto(plan->inputs.front(), input_key, is_reordered)};
    if (!node.inputs.front()) return nullptr;
    auto* project = std::get_if<Project>(&node.op);
    std::vector<ExpressionPtr>& expressions =
        project != nullptr ? project->expressions : std::get<Aggregate>(node.op).groups;
    for (const PlanColumn& column : relation_->columns | std::views::drop(1)) {
      node.columns.insert(node.columns.begin() + std::ssize(expressions), column);
      expressions.push_back(MakeColumn(column));
    }
    return MakeNode(std::move(node.op), std::move(node.inputs), std::move(node.columns));
  }

  PlanPtr relation_;
  PassContext& context_;
};

// Null unless input `side` of the join `plan` is a lookup that can move into the other input.
PlanPtr PushLookupSide(const PlanPtr& plan, const Join& join, size_t side, PassContext& context) {
  PlanAnalyzer& analyzer = context.analyzer;
  const PlanPtr& rows = plan->inputs[1 - side];
  const PlanPtr& relation = plan->inputs[side];
  if (!context.IsLocal(relation) || analyzer.GetPlacement(relation).owners.size() != 1 ||
      !context.IsSecret(rows) ||
      analyzer.GetRowBound(rows) <=
          std::min<uint64_t>(kMaxSearchedKeyCount, analyzer.GetRowBound(relation) / 2))
    return nullptr;
  const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, rows, relation);
  for (size_t index = 0; index < keys.left.size(); ++index) {
    const ExpressionPtr& key = keys.right[index];
    if (keys.conjuncts[index]->function != Function::kEqual || !IsColumn(key) ||
        key->type != keys.left[index]->type || key->type == kDoubleType ||
        !analyzer.IsUnique(relation, {key->column}))
      continue;
    Substitution definitions;
    const PlanPtr copy = context.CopyPlan(relation, definitions);
    std::vector<PlanColumn> columns = {context.MakeFreshColumn(key->type)};
    definitions[columns.front().id] = definitions.at(key->column);
    const ExpressionPtr mark = MakeColumn(columns.emplace_back(context.MakeFreshColumn(kBooleanType)));
    definitions[mark->column] = MakeBoolean(true);
    std::ranges::copy_if(relation->columns, std::back_inserter(columns),
                         [&](const PlanColumn& column) { return column.id != key->column; });
    const PlanPtr extended = LookupPusher(MakeProjection(copy, columns, definitions), context)
                                 .PushInto(rows, keys.left[index], false);
    if (!extended) continue;
    std::vector<ExpressionPtr> conjuncts = SplitConjunction(join.condition);
    std::erase(conjuncts, keys.conjuncts[index]);
    if (std::ranges::any_of(conjuncts, CanFail) || (join.type != JoinType::kInner && !conjuncts.empty()))
      return nullptr;
    const ExpressionPtr has_match = MakePredicate(Function::kIsNotNull, {mark});
    if (join.type == JoinType::kMark)
      return MakeProjection(extended, plan->columns, {{plan->columns.back().id, has_match}});
    if (join.type == JoinType::kAnti) return MakeFilter(extended, MakePredicate(Function::kIsNull, {mark}));
    if (join.type == JoinType::kLeft) {
      return MakeProjection(
          extended, plan->columns,
          {{key->column, MakeCase({has_match, keys.left[index], MakeConstant({}, key->type)})}});
    }
    return MakeFilter(
        MakeProjection(MakeFilter(extended, has_match), plan->columns, {{key->column, keys.left[index]}}),
        MakeConjunction(std::move(conjuncts)));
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
