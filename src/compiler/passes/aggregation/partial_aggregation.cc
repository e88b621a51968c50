#include "compiler/passes/aggregation/partial_aggregation.h"

#include <algorithm>

#include "compiler/passes/aggregation/join_aggregation.h"
#include "compiler/passes/placement/owner_column.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"
#include "plan/signed_zero.h"
#include "plan/substitution_size.h"

namespace tercet {
namespace {

PartialAggregate KeepRows(const PlanPtr& plan, const AggregationRequirement& requirement) {
  PartialAggregate result{plan};
  for (const AggregationRequirement::Item& item : requirement.items)
    result.values[item.placeholder] = item.measure.EvaluateOnRow();
  return result;
}

// The requirement on `partial` that continues `requirement`.
AggregationRequirement RestateRequirement(AggregationRequirement requirement,
                                          const PartialAggregate& partial) {
  for (AggregationRequirement::Item& item : requirement.items)
    item.measure.argument = partial.values.at(item.placeholder);
  return requirement;
}

// Groups `input` by the keys of `requirement` and by `owner_column`, which may be null.
PartialAggregate GroupRows(const PlanPtr& input, const AggregationRequirement& requirement,
                           const ExpressionPtr& owner_column, bool is_per_owner, PassContext& context) {
  AggregateBuilder builder(context);
  ColumnSet group_columns;
  if (owner_column) group_columns.insert(builder.AddGroup(owner_column)->column);
  PartialAggregate result;
  for (const AggregationRequirement::Item& item : requirement.items) {
    if (!item.IsKey()) continue;
    const ExpressionPtr& key = item.measure.argument;
    const bool is_constant_per_owner =
        ReadsOnly(key, owner_column ? ColumnSet{owner_column->column} : ColumnSet{});
    result.values[item.placeholder] = is_constant_per_owner ? key : builder.AddGroup(key);
    // Their text keeps 1 month and 30 days apart. JoinSplitter adds the sign of a DOUBLE where it matters.
    if (!is_constant_per_owner && key->type != kDoubleType && !AreEqualValuesIdentical(key->type))
      builder.AddGroup(MakeCast(key, kVarcharType));
    if (IsColumn(key)) group_columns.insert(key->column);
  }
  // An aggregate without groups would output a row for an empty input.
  if (!builder.HasGroups()) builder.AddGroup(MakeBoolean(true));
  for (const auto& [placeholder, measure] : requirement.items) {
    if (measure.function == Function::kNone) continue;
    const bool is_constant_per_group = measure.function != Function::kSum &&
                                       ReadsOnly(measure.argument, group_columns) &&
                                       !CanFail(measure.argument) && !ObservesSignOfZero(measure.argument);
    result.values[placeholder] = is_constant_per_group ? measure.argument : builder.AddMeasure(measure);
  }
  result.plan = builder.Build(input, is_per_owner);
  return result;
}

PartialAggregate AggregateAtOwners(PlanPtr plan, const AggregationRequirement& requirement,
                                   PassContext& context) {
  if (context.analyzer.IsUniquePerOwner(plan, GetPlainColumns(requirement.ListKeys())))
    return KeepRows(plan, requirement);
  const bool has_several_owners = context.analyzer.GetPlacement(plan).owners.size() > 1;
  // Grouping by the owner column, where there is one, gives the plan that a query which names it has.
  const ExpressionPtr owner_column = has_several_owners ? ExposeOwnerColumn(plan, context) : nullptr;
  return GroupRows(plan, requirement, owner_column, has_several_owners && !owner_column, context);
}

PartialAggregate AggregateBelowFilter(const PlanPtr& plan, AggregationRequirement requirement,
                                      PassContext& context) {
  const ExpressionPtr predicate = requirement.AddKey(plan->GetIf<Filter>()->predicate);
  PartialAggregate result = AggregatePartially(plan->inputs.front(), requirement, context);
  result.plan =
      result.plan == plan->inputs.front() ? plan : MakeFilter(result.plan, result.Resolve(predicate));
  return result;
}

PartialAggregate AggregateBelowUnion(const PlanPtr& plan, const AggregationRequirement& requirement,
                                     PassContext& context) {
  std::vector<PlanPtr> inputs;
  bool has_changed = false;
  const auto make_columns = [&] {
    std::vector<PlanColumn> columns;
    columns.reserve(requirement.items.size());
    for (const AggregationRequirement::Item& item : requirement.items)
      columns.push_back(context.MakeFreshColumn(item.measure.GetType()));
    return columns;
  };
  for (const PlanPtr& input : plan->inputs) {
    const AggregationRequirement input_requirement = requirement.Rewrite(MapColumnsByIndex(plan, input));
    PartialAggregate partial = AggregatePartially(input, input_requirement, context);
    // Alone, a secret input can still use its own layout.
    if (context.IsSecret(input) && requirement.IsGroupedAbove() &&
        context.ChooseRewrite("aggregate union input", input,
                              CountRowsPerGroup(partial, input_requirement, context) >= 2)) {
      partial = AggregateFully(partial, input_requirement, context);
    }
    has_changed = has_changed || partial.plan != input;
    Project project;
    for (const AggregationRequirement::Item& item : requirement.items)
      project.expressions.push_back(partial.values.at(item.placeholder));
    inputs.push_back(MakeNode(std::move(project), {partial.plan}, make_columns()));
  }
  if (!has_changed) return KeepRows(plan, requirement);
  PartialAggregate result{MakeNode(Union{}, std::move(inputs), make_columns())};
  for (size_t index = 0; index < requirement.items.size(); ++index) {
    result.values[requirement.items[index].placeholder] = MakeColumn(result.plan->columns[index]);
  }
  return result;
}

// The result's plan is `plan` itself if nothing below it changes.
PartialAggregate AggregateInputs(const PlanPtr& plan, const AggregationRequirement& requirement,
                                 PassContext& context) {
  if (plan->GetIf<Join>() != nullptr) return AggregateBelowJoin(plan, requirement, context);
  if (plan->GetIf<Union>() != nullptr) return AggregateBelowUnion(plan, requirement, context);
  if (plan->GetIf<Filter>() != nullptr) return AggregateBelowFilter(plan, requirement, context);
  if (plan->GetIf<Project>() == nullptr) return {plan};
  const auto can_substitute = [definitions = GetDefinitions(plan)](const AggregationRequirement::Item& item) {
    return CanSubstitute({item.measure.argument}, definitions);
  };
  if (!std::ranges::all_of(requirement.items, can_substitute)) return {plan};
  PartialAggregate result =
      AggregatePartially(plan->inputs.front(), requirement.Rewrite(GetDefinitions(plan)), context);
  return result.plan == plan->inputs.front() ? PartialAggregate{plan} : result;
}

}  // namespace

ExpressionPtr AggregationRequirement::AddKey(const ExpressionPtr& expression) {
  return GetColumns(expression).empty() ? expression : AddMeasure({Function::kNone, expression});
}

ExpressionPtr AggregationRequirement::AddMeasure(const DecomposableCall& measure) {
  auto item = std::ranges::find_if(items, [&](const Item& other) {
    return other.measure.function == measure.function && AreEqual(other.measure.argument, measure.argument);
  });
  if (item == items.end()) item = items.insert(item, {context_->next_column_id++, measure});
  return MakeColumn(item->placeholder, measure.GetType());
}

std::vector<ExpressionPtr> AggregationRequirement::ListKeys() const {
  std::vector<ExpressionPtr> keys;
  for (const Item& item : items) {
    if (item.IsKey()) keys.push_back(item.measure.argument);
  }
  return keys;
}

bool AggregationRequirement::IsGroupedAbove() const {
  return std::ranges::all_of(ListKeys(), [&](const ExpressionPtr& key) {
    return IsColumn(key) && grouped_columns.contains(key->column);
  });
}

AggregationRequirement AggregationRequirement::Rewrite(const Substitution& definitions) const {
  AggregationRequirement result = *this;
  for (Item& item : result.items)
    item.measure.argument = SimplifyExpression(Substitute(item.measure.argument, definitions));
  for (const auto& [column, definition] : definitions) {
    if (grouped_columns.contains(column) && IsColumn(definition))
      result.grouped_columns.insert(definition->column);
  }
  return result;
}

ExpressionPtr PartialAggregate::Resolve(const ExpressionPtr& expression) const {
  return SimplifyExpression(Substitute(expression, values));
}

PartialAggregate AggregatePartially(const PlanPtr& plan, const AggregationRequirement& requirement,
                                    PassContext& context) {
  if (context.IsPublic(plan)) return KeepRows(plan, requirement);
  const bool is_local = context.IsLocal(plan);
  PartialAggregate result = !is_local || HasManyToManyJoin(plan, context)
                                ? AggregateInputs(plan, requirement, context)
                                : PartialAggregate{plan};
  if (result.plan == plan)
    return is_local ? AggregateAtOwners(plan, requirement, context) : KeepRows(plan, requirement);
  return is_local ? AggregateAtOwners(result.plan, RestateRequirement(requirement, result), context) : result;
}

bool HasManyToManyJoin(const PlanPtr& plan, PassContext& context) {
  const auto* join = plan->GetIf<Join>();
  if (join != nullptr && join->type <= JoinType::kFull) {
    const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, plan->inputs[0], plan->inputs[1]);
    const auto has_duplicates = [&](const PlanPtr& input, const std::vector<ExpressionPtr>& input_keys) {
      return !context.IsPublic(input) &&
             !context.analyzer.IsUniquePerOwner(input, GetPlainColumns(input_keys));
    };
    if (has_duplicates(plan->inputs[0], keys.left) && has_duplicates(plan->inputs[1], keys.right))
      return true;
  }
  const bool is_transparent = join != nullptr || plan->GetIf<Filter>() != nullptr ||
                              plan->GetIf<Project>() != nullptr || plan->GetIf<Union>() != nullptr;
  return is_transparent && std::ranges::any_of(plan->inputs, [&](const PlanPtr& input) {
           return HasManyToManyJoin(input, context);
         });
}

PartialAggregate AggregateFully(const PartialAggregate& partial, const AggregationRequirement& requirement,
                                PassContext& context) {
  const AggregationRequirement resolved = RestateRequirement(requirement, partial);
  if (context.analyzer.IsUnique(partial.plan, GetPlainColumns(resolved.ListKeys()))) return partial;
  return GroupRows(partial.plan, resolved, nullptr, /*is_per_owner=*/false, context);
}

uint64_t CountRowsPerGroup(const PartialAggregate& partial, const AggregationRequirement& requirement,
                           PassContext& context) {
  PlanPtr plan = partial.plan;
  ColumnSet keys;
  for (const ExpressionPtr& key : RestateRequirement(requirement, partial).ListKeys())
    keys.insert(context.AppendColumn(plan, key)->column);
  return context.analyzer.GetRowBound(plan) /
         std::max<uint64_t>(context.analyzer.GetDistinctBound(plan, keys), 1);
}

}  // namespace tercet
