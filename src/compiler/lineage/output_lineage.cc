#include "compiler/lineage/output_lineage.h"

#include <algorithm>

#include "compiler/lineage/column_cardinality.h"
#include "compiler/lineage/exact_values.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

using enum SourceUse;

struct Source {
  SourceUse use = kRowValue;
  ColumnId scan_id = 0;  // tells two scans of one table apart
  ColumnReference column;
  bool is_copy = false;    // the value is the column itself, or an encoding of it
  bool is_coarse = false;  // the value depends on the column only through a predicate or a wide band

  auto operator<=>(const Source&) const = default;
};
using Sources = std::set<Source>;

// This affects only the wording of a report.
bool IsCoarse(const ExpressionPtr& call) {
  constexpr double kMinBandWidth = 1000;
  return call->type == kBooleanType || (IsCallOf(call, {Function::kIntegerDivide}) &&
                                        FindLiteralNumber(call->arguments[1]) >= kMinBandWidth &&
                                        IsColumn(StripLosslessCasts(call->arguments[0])));
}

// Works on a tree in which each column is defined once.
class LineageTracer {
 public:
  LineageTracer(const Federation& federation, const ColumnPredicate& is_protected)
      : federation_(federation), is_protected_(is_protected) {}

  // Returns the sources of the groups that the rows of `plan` stand for.
  Sources TracePlan(const PlanPtr& plan) {
    Sources grouping;
    const auto* join = plan->GetIf<Join>();
    const bool tests_existence = join != nullptr && join->type > JoinType::kFull;
    for (size_t index = 0; index < plan->inputs.size(); ++index) {
      Sources input_grouping = TracePlan(plan->inputs[index]);
      if (index == 0 || !tests_existence) grouping.merge(input_grouping);
    }
    const std::vector<PlanColumn>& columns = plan->columns;
    if (const auto* scan = plan->GetIf<Scan>()) {
      for (size_t index = 0; index < columns.size(); ++index)
        sources_[columns[index].id] = {
            {kRowValue, columns[0].id, {scan->table, scan->column_indexes[index]}, true}};
    } else if (plan->GetIf<Project>() != nullptr) {
      for (const auto& [column, expression] : GetDefinitions(plan)) sources_[column] = TraceValue(expression);
    } else if (const auto* aggregate = plan->GetIf<Aggregate>()) {
      TraceAggregate(plan, *aggregate, grouping);
    } else if (const auto* window = plan->GetIf<Window>()) {
      TraceWindow(plan, *window);
    } else if (plan->GetIf<Union>() != nullptr) {
      for (const PlanPtr& input : plan->inputs) {
        for (const auto& [column, value] : MapColumnsByIndex(plan, input))
          sources_[column].merge(TraceValue(value));
      }
    } else if (tests_existence) {
      TraceExistence(plan, *join);
    } else {
      AddSelectors(columns, TraceValues(GetExpressions(plan->op)));
    }
    return grouping;
  }

  Sources TraceValue(const ExpressionPtr& expression) {
    if (IsColumn(expression)) return sources_[expression->column];
    if (const auto known = expression_sources_.find(expression); known != expression_sources_.end())
      return known->second;
    Sources sources;
    for (size_t index = 0; index < expression->arguments.size(); ++index) {
      for (Source source : TraceValue(expression->arguments[index])) {
        source.is_copy = source.is_copy && KeepsValuesApart(expression, index);
        source.is_coarse |= IsCoarse(expression);
        sources.insert(std::move(source));
      }
    }
    return expression_sources_[expression] = sources;
  }

 private:
  static bool ListsValues(const AggregateCall& call) {
    return call.function == Function::kList || call.function == Function::kStringAgg;
  }

  Sources TraceValues(const std::vector<ExpressionPtr>& expressions) {
    Sources sources;
    for (const ExpressionPtr& expression : expressions) sources.merge(TraceValue(expression));
    return sources;
  }

  bool IsProtectedCopy(const Source& source) const {
    return source.use == kRowValue && source.is_copy && is_protected_(source.column);
  }

  void AddSelectors(const std::vector<PlanColumn>& columns, const Sources& selectors) {
    for (const Source& source : selectors) {
      if (source.use > kRowSelector) continue;
      for (const PlanColumn& column : columns)
        sources_[column.id].insert({kRowSelector, source.scan_id, source.column});
    }
  }

  // Whether `groups` include a unique key of the scan of `source`.
  bool HasOneRowPerGroup(const Source& source, const Sources& groups) const {
    const TableDefinition& table = federation_.tables.at(source.column.table);
    const auto is_grouped = [&](size_t column) {
      return groups.contains({kRowValue, source.scan_id, {source.column.table, column}, true});
    };
    const auto is_fixed = [&](size_t column) { return is_grouped(column) || IsOwnerColumn(table, column); };
    return std::ranges::any_of(table.unique_keys, [&](const std::vector<size_t>& key) {
      return std::ranges::any_of(key, is_grouped) && std::ranges::all_of(key, is_fixed);
    });
  }

  Sources TraceCall(const AggregateCall& call, const Sources& groups) {
    Sources sources;
    for (const Source& source : TraceValues(GetExpressions(Aggregate{.calls = {call}}))) {
      if (HasOneRowPerGroup(source, groups)) {
        sources.insert({source.use, source.scan_id, source.column});
      } else if (source.use != kRowSelector) {
        sources.insert({kAggregate, source.scan_id, source.column});
      }
    }
    const bool picks_value =
        HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow |
                                       FunctionProperty::kQuantile);
    if (!picks_value && !ListsValues(call)) return sources;
    for (const Source& source : TraceValue(call.arguments.at(0))) {
      if (source.use != kRowValue && source.use != kPickedValue) continue;
      sources.insert({ListsValues(call) && IsProtectedCopy(source) ? kRowValue : kPickedValue, source.scan_id,
                      source.column});
    }
    return sources;
  }

  void TraceAggregate(const PlanPtr& plan, const Aggregate& aggregate, Sources& grouping) {
    const Sources groups = TraceValues(aggregate.groups);
    for (const auto& [column, expression] : GetDefinitions(plan)) {
      for (Source source : TraceValue(expression)) {
        if (!HasOneRowPerGroup(source, groups) && !IsProtectedCopy(source)) {
          if (source.use == kRowSelector) continue;
          source.use = std::max(source.use, kGroup);
        }
        sources_[column].insert(std::move(source));
      }
    }
    for (const auto& [call, column] : ListCalls(plan)) sources_[column.id] = TraceCall(call, groups);
    // A list has an element for each group of its input, and a later aggregate can pass the list on.
    has_list_ |= std::ranges::any_of(aggregate.calls, ListsValues);
    if (!has_list_) grouping.clear();
    grouping.insert(groups.begin(), groups.end());
  }

  void TraceWindow(const PlanPtr& plan, const Window& window) {
    size_t index = plan->inputs.front()->columns.size();
    for (const auto& [call, frame] : window.calls) {
      const PlanColumn& column = plan->columns[index++];
      if (window.order.empty() && frame.is_range && call.function != Function::kLag &&
          call.function != Function::kLead) {
        sources_[column.id] = TraceCall(call, TraceValues(window.partitions));
        continue;
      }
      // A frame that is not the whole partition moves row by row.
      for (const Source& source : TraceValues(GetExpressions(Aggregate{.calls = {call}})))
        sources_[column.id].insert({source.use, source.scan_id, source.column});
      AddSelectors({column}, TraceValues(GetExpressions(Sort{.keys = window.order})));
    }
  }

  // An EXISTS tests the groups of its subquery's rows by the operands of its equalities.
  void TraceExistence(const PlanPtr& plan, const Join& join) {
    const EquiJoinKeys keys = GetEquiJoinKeys(join.condition, plan->inputs[0], plan->inputs[1]);
    Sources selectors = TraceValues(keys.right);
    std::erase_if(selectors, [&](const Source& source) { return !IsProtectedCopy(source); });
    selectors.merge(TraceValues(keys.left));
    AddSelectors(join.type == JoinType::kMark ? std::vector{plan->columns.back()} : plan->columns, selectors);
  }

  const Federation& federation_;
  const ColumnPredicate& is_protected_;
  std::map<ColumnId, Sources> sources_;
  std::map<ExpressionPtr, Sources> expression_sources_;  // expressions share their arguments
  bool has_list_ = false;
};

}  // namespace

OutputLineage TraceOutputs(const Query& query, const Federation& federation,
                           const ColumnPredicate& is_protected) {
  ColumnId next_id = 0;
  const PlanPtr tree = CopyWithFreshIds(query.root, next_id);
  LineageTracer tracer(federation, is_protected);
  OutputLineage result;
  for (const Source& source : tracer.TracePlan(tree)) {
    if ((source.use == kRowValue || source.use == kGroup) && !source.is_coarse)
      result.grouping_columns.insert(source.column);
  }
  for (const PlanColumn& column : tree->columns) {
    std::set<OutputSource>& sources = result.sources.emplace_back();
    for (const Source& source : tracer.TraceValue(MakeColumn(column)))
      sources.insert({source.use, source.column});
  }
  return result;
}

}  // namespace tercet
