#include "compiler/lineage/lineage_tracer.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "compiler/lineage/count_conditions.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

namespace {

// The most rows that the limits and offsets in `plan` leave; infinity without a limit.
double BoundLimitedRows(const PlanPtr& plan) {
  const auto* join = plan->GetIf<Join>();
  const bool repeats_no_row = plan->inputs.size() == 1 || (join != nullptr && join->type > JoinType::kFull);
  const double row_count =
      repeats_no_row ? BoundLimitedRows(plan->inputs[0]) : std::numeric_limits<double>::infinity();
  const auto* sort = plan->GetIf<Sort>();
  if (sort == nullptr) return row_count;
  const double remaining_count = row_count - static_cast<double>(sort->offset);
  return sort->limit ? std::min(remaining_count, static_cast<double>(*sort->limit)) : remaining_count;
}

}  // namespace

bool PicksValue(const AggregateCall& call) {
  return HasProperty(call.function, FunctionProperty::kSelectsByValue | FunctionProperty::kSelectsRow |
                                        FunctionProperty::kQuantile);
}

std::vector<ExpressionPtr> ListCallConditions(const AggregateCall& call) {
  std::vector<ExpressionPtr> conditions;
  if (call.filter) conditions.push_back(call.filter);
  for (const ExpressionPtr& argument : call.arguments) {
    if (argument->kind == ExpressionKind::kCase && argument->arguments.size() == 3)
      conditions.push_back(argument->arguments[0]);
  }
  return conditions;
}

bool ListsValues(const AggregateCall& call) {
  return call.function == Function::kList || call.function == Function::kStringAgg;
}

bool KeepsVeryFewRows(const PlanPtr& plan) { return BoundLimitedRows(plan) <= kMaxExposedRowCount; }

std::set<Source> LineageTracer::TracePlan(const PlanPtr& plan) {
  std::set<Source> grouping;
  const auto* join = plan->GetIf<Join>();
  for (size_t index = 0; index < plan->inputs.size(); ++index) {
    std::set<Source> input_grouping = TracePlan(plan->inputs[index]);
    if (index == 0 || join == nullptr || join->type <= JoinType::kFull) grouping.merge(input_grouping);
  }
  const std::vector<PlanColumn>& columns = plan->columns;
  factors_.DefineColumns(plan);
  known_values_.DefineColumns(plan);
  ClassifyOutputs(plan);
  InheritRowGroups(plan);
  InheritRepeatedCalls(plan);
  RecordExtremeRows(plan);
  if (plan->inputs.empty()) {
    TraceLeaf(plan);
  } else if (plan->GetIf<Project>() != nullptr) {
    TraceProjection(plan);
  } else if (const auto* aggregate = plan->GetIf<Aggregate>()) {
    // A list has an element for each group of its input.
    if (!OutputsList(*aggregate)) grouping.clear();
    grouping.merge(TraceAggregate(plan, *aggregate));
  } else if (const auto* window = plan->GetIf<Window>()) {
    TraceWindow(plan, *window);
  } else if (plan->GetIf<Union>() != nullptr) {
    for (size_t index = 0; index < columns.size(); ++index) {
      for (const PlanPtr& input : plan->inputs)
        MergeSources(sources_[columns[index].id], TraceValue(MakeColumn(input->columns[index])));
    }
  } else {
    const auto* sort = plan->GetIf<Sort>();
    if (sort == nullptr) RecordCondition(GetExpressions(plan->op).front());
    if (sort == nullptr && std::ranges::any_of(TraceColumns(plan), [&](const auto& entry) {
          return graph_.IsPrivate(entry.first.origin);
        }))
      std::ranges::copy(SplitConjunction(GetExpressions(plan->op).front()),
                        std::back_inserter(private_conjuncts_));
    if (sort != nullptr && KeepsVeryFewRows(plan)) {
      for (const Source& source : ListExactSources(TraceColumns(plan))) {
        fixed_sources_.insert(source);
        limited_scans_.insert(source.origin.scan_id);
      }
    }
    if (sort == nullptr || sort->limit) MergeSources(selectors_, TraceValues(GetExpressions(plan->op)));
    if (join == nullptr || join->type <= JoinType::kFull) AddSelectors(columns, GetExpressions(plan->op));
    if (join != nullptr && join->type > JoinType::kFull) TraceExistence(plan, *join);
  }
  return grouping;
}

std::set<OutputSource> LineageTracer::ListOutputSources(const PlanColumn& column,
                                                        const Sources& all_sources) {
  std::set<OutputSource> result;
  for (const Source& source : std::views::keys(sources_[column.id])) {
    const bool needs_exact_value = source.is_from_small_group || source.use == kPickedValue;
    Resolution resolution = all_sources.at(source);
    // The labels of the groups can hold the other digits.
    if (const auto label = all_sources.find({kGroup, source.origin});
        source.is_from_small_group && label != all_sources.end() && !label->second.IsExact())
      resolution.Merge(label->second);
    if (source.origin.IsTableColumn() && (!needs_exact_value || resolution.IsExact()))
      result.insert({source.use, source.origin.column, source.is_from_small_group});
  }
  for (const Source& source : graph_.ListProtectedSources(ListExactSources(sources_[column.id])))
    result.insert({kRowValue, source.origin.column, source.is_from_small_group});
  return result;
}

Sources LineageTracer::TraceColumns(const PlanPtr& plan) { return TraceValues(MakeColumns(plan->columns)); }

std::map<ColumnReference, Selectivity> LineageTracer::ListSelectedColumns() {
  std::map<ColumnReference, Selectivity> columns;
  const auto add_column = [&](const Source& source, Selectivity selectivity) {
    for (const Source& equal : graph_.AddEqualSources({source}, /*requires_many_values=*/false)) {
      const ColumnReference& column = equal.origin.column;
      if (equal.origin.IsTableColumn()) columns[column] = std::max(columns[column], selectivity);
    }
  };
  Sources tests;
  for (const auto& [expression, sources] : expression_sources_) MergeSources(tests, sources);
  for (const auto& [source, resolution] : tests) {
    const std::optional<Selectivity> selectivity = resolution.GetSelectivity();
    if (source.IsDirect() && selectivity) add_column(source, *selectivity);
  }
  for (const Source& source : graph_.ListSourcesEqualToFewValues())
    add_column(source, Selectivity::kFewValues);
  return columns;
}

void LineageTracer::InheritRowGroups(const PlanPtr& plan) {
  if (plan->inputs.empty() || plan->GetIf<Aggregate>() != nullptr) return;
  Sources group_sources;
  for (const PlanPtr& input : plan->inputs) {
    if (!row_groups_.contains(input)) return;
    MergeSources(group_sources, row_groups_.at(input));
  }
  row_groups_[plan] = std::move(group_sources);
}

void LineageTracer::ClassifyOutputs(const PlanPtr& plan) {
  const auto calls = ListCalls(plan);
  if (!calls.empty() &&
      !std::ranges::all_of(std::views::keys(ListScannedColumns(plan)), options_.is_releasable)) {
    for (const auto& [call, column] : calls) hidden_results_.insert(column.id);
  }
  if (plan->GetIf<Project>() != nullptr || plan->GetIf<Aggregate>() != nullptr) {
    for (const auto& [column, definition] : GetDefinitions(plan)) {
      if (Intersects(GetColumns(definition), united_constants_)) united_constants_.insert(column);
    }
  }
  if (plan->GetIf<Union>() != nullptr && ListScannedColumns(plan).empty())
    united_constants_.merge(GetColumns(plan));
  for (const auto& [call, column] : calls) call_columns_[column.id] = {column.id};
  for (const auto& [column, definition] : ListDefinitions(plan))
    call_columns_[column].merge(ListCallColumns(definition));
  // A scalar subquery passes the value of an inner call on.
  for (const auto& [call, column] : calls) {
    if (PicksValue(call)) call_columns_[column.id].merge(ListCallColumns(call.arguments.at(0)));
  }
  // The rows that a join finds by a neighbor's key describe that neighbor.
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr) return;
  const EquiJoinKeys keys = GetEquiJoinKeys(join->condition, plan->inputs[0], plan->inputs[1]);
  std::map<ColumnId, ColumnSet> joined_picks;
  for (const auto& [operands, matches] :
       {std::pair(keys.left, plan->inputs[1]), std::pair(keys.right, plan->inputs[0])}) {
    ColumnSet picks;
    for (const ExpressionPtr& operand : operands) picks.merge(ListCallColumns(operand));
    std::erase_if(picks, [&](ColumnId column) { return !IsMovingPick(column); });
    for (const PlanColumn& column : matches->columns) joined_picks[column.id] = picks;
  }
  for (auto& [column, picks] : joined_picks) call_columns_[column].merge(picks);
}

ColumnSet LineageTracer::ListCallColumns(const ExpressionPtr& expression) {
  ColumnSet columns;
  for (const ColumnId column : GetColumns(expression))
    columns.insert(call_columns_[column].begin(), call_columns_[column].end());
  return columns;
}

bool LineageTracer::OutputsList(const Aggregate& aggregate) {
  std::vector<ExpressionPtr> copied_values = aggregate.groups;
  for (const AggregateCall& call : aggregate.calls) {
    if (ListsValues(call)) return true;
    if (PicksValue(call)) copied_values.push_back(call.arguments.at(0));
  }
  const auto is_list = [&](ColumnId column) {
    return grouped_calls_.contains(column) && grouped_calls_.at(column).lists_values;
  };
  return std::ranges::any_of(copied_values, [&](const ExpressionPtr& value) {
    return std::ranges::any_of(ListCallColumns(value), is_list);
  });
}

void LineageTracer::TraceLeaf(const PlanPtr& plan) {
  const auto* scan = plan->GetIf<Scan>();
  const bool has_few_rows = scan == nullptr && plan->GetIf<Values>()->rows.size() <= kFewValuesBound;
  for (size_t index = 0; index < plan->columns.size(); ++index) {
    const ColumnReference column = scan == nullptr
                                       ? ColumnReference{"", index}
                                       : ColumnReference{scan->table, scan->column_indexes[index]};
    const Origin origin{plan->columns.front().id, column, /*is_row_number=*/false, has_few_rows};
    const auto& [id, type] = plan->columns[index];
    sources_[id] = {{{kRowValue, origin}, Resolution(type)}};
    Leaf& leaf = leaves_[origin.scan_id];
    leaf.plan = plan;
    leaf.columns.insert({kRowValue, origin});
    leaf.row_count = static_cast<double>(std::max<uint64_t>(
        1, scan == nullptr ? plan->GetIf<Values>()->rows.size() : options_.count_rows(scan->table)));
    if (scan == nullptr) continue;
    factors_.DefineColumn(id,
                          options_.bound_chosen_values(column).value_or(DescribeHiddenFactor(origin, type)));
    known_values_.DefineColumn(id, options_.list_public_values(column));
  }
}

Factor LineageTracer::DescribeHiddenFactor(const Origin& origin, const SqlType& type) const {
  Factor factor{.minimum = 1, .maximum = 1, .may_be_negative = false};
  if (!graph_.HasManyValues(origin)) return factor;
  if (graph_.IsIdentifier(origin)) return {.minimum = 1};
  constexpr size_t kMaxNarrowBits = 32;
  constexpr double kAmountSize = 100;
  const bool is_amount =
      IsIntegerOrDecimal(type) && type.scale <= 2 && GetTypeRange(type).GetBitWidth() > kMaxNarrowBits;
  factor.measure_count = 1;
  factor.measure_size = is_amount ? kAmountSize : 1;
  return factor;
}

void LineageTracer::TraceProjection(const PlanPtr& plan) {
  const Substitution definitions = GetDefinitions(plan);
  for (const auto& [column, expression] : definitions) sources_[column] = TraceValue(expression);
  for (const auto& [count_copy, expression] : definitions) {
    const ColumnSet operands = GetColumns(expression);
    if (operands.size() != 1 || counted_values_[*operands.begin()].empty()) continue;
    const ExpressionPtr function = Substitute(expression, count_functions_);
    if (!CanRelocate(function)) continue;
    count_functions_[count_copy] = function;
    for (const auto& [column, definition] : definitions) {
      for (const ColumnId operand : GetColumns(definition)) {
        if (IsColumn(definition) || MergeExactResolutions(sources_[column]).IsExact())
          MergeSources(counted_values_[count_copy][column], counted_values_[*operands.begin()][operand]);
      }
    }
  }
}

Sources LineageTracer::TraceValue(const ExpressionPtr& expression) {
  if (IsColumn(expression)) return sources_[expression->column];
  if (const auto known = expression_sources_.find(expression); known != expression_sources_.end())
    return known->second;
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  // A scalar subquery fails on a second row.
  if (expression->kind == ExpressionKind::kCase && IsCallOf(arguments[0], {Function::kGreater}) &&
      IsConstant(arguments[0]->arguments[1], 1) && ContainsCallOf(arguments[1], Function::kError)) {
    for (const ColumnId count : GetColumns(arguments[0])) ExposeSingleRows(count);
  }
  const bool is_connective =
      expression->kind == ExpressionKind::kCase ||
      IsCallOf(expression, {Function::kAnd, Function::kOr, Function::kNot, Function::kCoalesce,
                            Function::kIsNull, Function::kIsNotNull});
  if (expression->type == kBooleanType && !is_connective)
    links_.RecordTest(TraceValues(arguments), IsOrderComparison(expression), expression);
  if (expression->type != kBooleanType && !is_connective) RecordNonlinearCall(expression);
  std::map<Source, size_t> argument_counts;
  for (const ExpressionPtr& argument : arguments) {
    for (const Source& source : ListExactSources(TraceValue(argument))) ++argument_counts[source];
  }
  Sources sources;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const bool is_comparison =
        IsComparison(expression) ||
        IsCallOf(expression, {Function::kIsDistinctFrom, Function::kIsNotDistinctFrom});
    for (const auto& [source, resolution] : TraceValue(arguments[index])) {
      const ComparedOperand operand =
          is_comparison ? ClassifyOperand(arguments[1 - index], source.origin) : ComparedOperand::kOther;
      Scaling scaling = FindScaling(expression, index, source);
      scaling.is_repeated = argument_counts[source] > 1;
      Resolution result = resolution.ApplyCall(expression, index, scaling, operand);
      if (source.origin.is_row_number && source.IsDirect())
        result.SetPositions(TracePositions(expression, index, source.origin, resolution.GetPositions()));
      sources[source].Merge(result);
    }
  }
  return expression_sources_[expression] = sources;
}

Sources LineageTracer::TraceValues(const std::vector<ExpressionPtr>& expressions) {
  Sources sources;
  for (const ExpressionPtr& expression : expressions) MergeSources(sources, TraceValue(expression));
  return sources;
}

Scaling LineageTracer::FindScaling(const ExpressionPtr& call, size_t index, const Source& source) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  if (call->arguments.size() != 2 || source.use == kRowSelector ||
      !IsCallOf(call, {Function::kAdd, Function::kSubtract, Function::kMultiply, Function::kDivide,
                       Function::kIntegerDivide}))
    return {};
  const ExpressionPtr& other_operand = call->arguments[1 - index];
  const bool is_repeated = ListExactSources(TraceValue(other_operand)).contains(source);
  if (IsCallOf(call, {Function::kAdd, Function::kSubtract}))
    return {is_repeated && call->function == Function::kAdd ? 2.0 : 1.0};
  const Factor other = factors_.TraceValue(other_operand);
  if (call->function == Function::kMultiply)
    return {is_repeated || other.is_summary ? kInfinity : other.maximum * other.measure_size};
  const Factor dividend = factors_.TraceValue(call->arguments[0]);
  const Factor divisor = factors_.TraceValue(call->arguments[1]);
  if (other.measure_count > 0 || (source.origin.is_row_number && other.is_summary))
    return {dividend.maximum / divisor.maximum, /*is_ratio=*/true};
  return {index == 0 ? 1 / divisor.minimum : kInfinity};
}

ComparedOperand LineageTracer::ClassifyOperand(const ExpressionPtr& operand, const Origin& compared) {
  ComparedOperand kind = ComparedOperand::kOther;
  for (const auto& [source, resolution] : TraceValue(operand)) {
    const Origin& origin = source.origin;
    if (!origin.IsTableColumn() || origin == compared || !resolution.IsExact()) continue;
    if (origin.scan_id == compared.scan_id && !(graph_.IsIdentifier(origin) && resolution.IsIdentity()))
      continue;
    if (resolution.IsIdentity())
      return source.IsDirect() ? ComparedOperand::kJoinedColumn : ComparedOperand::kAggregatedColumn;
    if (source.IsDirect()) kind = ComparedOperand::kJoinedExpression;
  }
  return kind;
}

void LineageTracer::AddSelectors(const std::vector<PlanColumn>& columns,
                                 const std::vector<ExpressionPtr>& expressions) {
  for (const auto& [source, resolution] : TraceValues(expressions)) {
    if (source.use > kRowSelector || source.is_from_small_group) continue;
    for (const PlanColumn& column : columns) sources_[column.id][{kRowSelector, source.origin}];
  }
}

}  // namespace tercet::lineage
