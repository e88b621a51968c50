// Aggregates that summarize nothing, because each of their groups has one result of an inner call.
//
//   SELECT customer, sum(latest) FROM (SELECT customer, arg_max(amount, opened) AS latest ...) GROUP BY
//   customer SELECT max(names) FROM (SELECT string_agg(name) AS names FROM loans)
#include <algorithm>
#include <ranges>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

void LineageTracer::InheritRepeatedCalls(const PlanPtr& plan) {
  const auto is_protected = [&](const Source& source) { return graph_.IsProtected(source); };
  for (const auto& [column, definition] : ListDefinitions(plan)) {
    if (plan->GetIf<Union>() == nullptr && !GetColumns(definition).contains(column))
      definitions_[column] = definition;
    ColumnSet calls;
    bool reads_other_rows = false;
    for (const ColumnId operand : GetColumns(definition)) {
      if (std::ranges::none_of(std::views::keys(sources_[operand]), is_protected)) continue;
      reads_other_rows |= repeated_calls_[operand].empty();
      calls.insert(repeated_calls_[operand].begin(), repeated_calls_[operand].end());
    }
    // A later condition on a count can show an aggregate to be a row value.
    if (!reads_other_rows) repeated_calls_[column].merge(calls.empty() ? ListCallColumns(definition) : calls);
  }
}

ExpressionPtr LineageTracer::FindDefinition(ExpressionPtr expression) const {
  while (IsColumn(expression) && definitions_.contains(expression->column))
    expression = definitions_.at(expression->column);
  return expression;
}

bool LineageTracer::CoversGroups(const std::vector<TracedGroup>& outer_groups,
                                 const std::vector<TracedGroup>& inner_groups,
                                 const std::vector<ExpressionPtr>& constants) const {
  std::set<Source> grouping;
  std::vector<ExpressionPtr> definitions = constants;
  for (ExpressionPtr& definition : definitions) definition = FindDefinition(definition);
  for (const TracedGroup& group : outer_groups) {
    definitions.push_back(FindDefinition(group.expression));
    for (const auto& [source, resolution] : group.sources) {
      if (source.IsDirect() &&
          (resolution.IsWholeColumn() || (resolution.IsExact() && group.result_count > kFewValuesBound)))
        grouping.insert(source);
    }
  }
  grouping = AddDeterminedSources(grouping);
  const std::set<ColumnId> lookups = graph_.ListScansWithUniqueKey(grouping, /*requires_many_values=*/false);
  const auto is_grouped = [&](const Source& source) {
    return source.use == SourceUse::kRowSelector || lookups.contains(source.origin.scan_id) ||
           std::ranges::count(grouping, source.origin, &Source::origin) > 0;
  };
  return std::ranges::all_of(inner_groups, [&](const TracedGroup& group) {
    return ContainsEqual(definitions, FindDefinition(group.expression)) ||
           (!group.reads_united_constants &&
            std::ranges::all_of(std::views::keys(group.sources), is_grouped));
  });
}

bool LineageTracer::RepeatsRowValue(const AggregateCall& call, const IdentifiedScans& scans) {
  const TypeKind kind = call.arguments.at(0)->type.kind;
  const bool can_pick_list = PicksValue(call) && (kind == TypeKind::kVarchar || kind == TypeKind::kOther);
  std::vector<ExpressionPtr> constants = fixed_expressions_;
  for (const ExpressionPtr& condition : ListCallConditions(call))
    std::ranges::copy(ListFixedOperands(condition), std::back_inserter(constants));
  const auto is_repeated = [&](ColumnId call_column) {
    const auto inner = grouped_calls_.find(call_column);
    return inner != grouped_calls_.end() && ((inner->second.lists_values && can_pick_list) ||
                                             CoversGroups(scans.groups, inner->second.groups, constants));
  };
  return std::ranges::all_of(GetColumns(call.arguments.at(0)), [&](ColumnId column) {
    const auto has_many_rows = [&](const Source& source) {
      return graph_.IsProtected(source) && !limited_scans_.contains(source.origin.scan_id);
    };
    return std::ranges::none_of(std::views::keys(sources_[column]), has_many_rows) ||
           std::ranges::any_of(repeated_calls_[column], is_repeated);
  });
}

}  // namespace tercet::lineage
