// Conditions that keep the first or the last row of each key without a row number.
//
//   id IN (SELECT max(id) ... GROUP BY customer)           a comparison with an extreme of the same column
//   NOT EXISTS (... AND later.opened > loans.opened)       no row of the key lies beyond it
//   id NOT IN (the rows that have a later one)             all other rows are excluded
//   lag(id) OVER (PARTITION BY customer ...) IS NULL       it has no predecessor
#include <algorithm>
#include <cmath>
#include <ranges>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_simplifier.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

namespace {

void InsertAll(std::set<size_t>& indexes, const std::set<size_t>& added) {
  indexes.insert(added.begin(), added.end());
}

bool IsZeroOrNull(const ExpressionPtr& value) {
  return IsNullConstant(value) || IsConstant(value, 0) || FindLiteralNumber(value) == 0 ||
         (value->kind == ExpressionKind::kCast && IsZeroOrNull(value->arguments[0]));
}

// Whether `comparison` is like `x <= max(x)` or its negation. Its argument `index` reads a call of
// `function`.
bool HasOneResult(const ExpressionPtr& comparison, size_t index, Function function) {
  if (!IsOrderComparison(comparison) || ContainsCallOf(comparison, Function::kAdd) ||
      ContainsCallOf(comparison, Function::kSubtract))
    return false;
  const bool is_upper_bound = IsCallOf(index == 1 ? comparison : MirrorComparison(comparison),
                                       {Function::kLessEqual, Function::kGreater});
  return function == (is_upper_bound ? Function::kMax : Function::kMin);
}

// Whether `operand` has a factor, or an offset of a bucket or more.
bool HasLargeOffset(const ExpressionPtr& operand) {
  if (IsCallOf(operand, {Function::kMultiply, Function::kDivide})) return true;
  if (GetColumns(operand).empty())
    return std::abs(FindLiteralNumber(operand).value_or(kMinDaysPerBucket)) >= kMinDaysPerBucket;
  return (operand->kind == ExpressionKind::kCast ||
          IsCallOf(operand, {Function::kAdd, Function::kSubtract})) &&
         std::ranges::any_of(operand->arguments, HasLargeOffset);
}

void CollectOrderComparisons(const ExpressionPtr& condition, std::set<ExpressionPtr>& visited,
                             std::vector<ExpressionPtr>& comparisons) {
  if (!visited.insert(condition).second) return;
  if (IsOrderComparison(condition)) comparisons.push_back(condition);
  for (const ExpressionPtr& argument : condition->arguments)
    CollectOrderComparisons(argument, visited, comparisons);
}

// Appends the conditions that each row of `plan` has passed.
void CollectRequiredConditions(const PlanPtr& plan, std::vector<ExpressionPtr>& conditions) {
  const auto* join = plan->GetIf<Join>();
  const bool requires_match =
      join != nullptr && (join->type == JoinType::kInner || join->type == JoinType::kSemi ||
                          (join->type == JoinType::kLeft &&
                           RejectsNulls(MakeConjunction(conditions), GetColumns(plan->inputs[1]))));
  if (requires_match || plan->GetIf<Filter>() != nullptr)
    conditions.push_back(GetExpressions(plan->op).front());
  if (join != nullptr && join->type == JoinType::kAnti &&
      ListEqualities(join->condition).size() == SplitConjunction(join->condition).size())
    conditions.push_back(MakePredicate(Function::kNot, {join->condition}));
  for (const PlanPtr& input : plan->inputs) {
    if (join == nullptr || requires_match || input == plan->inputs[0])
      CollectRequiredConditions(input, conditions);
  }
}

}  // namespace

void ExtremeRowTests::Merge(const ExtremeRowTests& other) {
  InsertAll(if_true, other.if_true);
  InsertAll(if_false, other.if_false);
  InsertAll(if_null, other.if_null);
}

size_t LineageTracer::AddExtremeRows(const Sources& partition, std::set<ColumnId> scans,
                                     ColumnReference column) {
  ExtremeRows& rows = extreme_rows_.emplace_back();
  rows.numbering.scans = std::move(scans);
  rows.column = std::move(column);
  SetPartition(rows.numbering, partition);
  return extreme_rows_.size() - 1;
}

bool LineageTracer::CanOrderRows(const Source& source) const {
  return source.use == kRowValue && graph_.IsHidden(source.origin) &&
         (graph_.IsProtected(source) || graph_.IsRowIdentifier(source.origin));
}

ExtremeRowTests LineageTracer::TraceExtremeComparison(const ExpressionPtr& comparison, size_t pick_index,
                                                      const PickedRow& pick) {
  const bool is_order = IsOrderComparison(comparison);
  if (!pick.is_extreme || (is_order && (HasProperty(pick.function, FunctionProperty::kQuantile) ||
                                        pick.function == Function::kMode)))
    return {};
  const Sources operands = TraceValues(comparison->arguments);
  const bool is_complement = IsCallOf(
      comparison, {Function::kNotEqual, Function::kIsDistinctFrom, Function::kLess, Function::kGreater});
  ExtremeRowTests tests;
  for (const auto& [extreme, resolution] : TraceValue(comparison->arguments[pick_index])) {
    if (extreme.use == kRowSelector || !resolution.IsExact() || !pick.values.contains(extreme.origin))
      continue;
    for (const Source& value : ListExactSources(operands)) {
      const bool is_row_identifier = graph_.IsRowIdentifier(value.origin);
      // A threshold near an extreme, such as half of it, leaves an ordinary range of any other column.
      const bool is_threshold = is_order && !(resolution.IsIdentity() && operands.at(value).IsIdentity());
      if (!CanOrderRows(value) ||
          (!is_row_identifier && (value.origin.column != extreme.origin.column || is_threshold)))
        continue;
      const size_t index = AddExtremeRows(pick.partition, {value.origin.scan_id}, value.origin.column);
      extreme_rows_[index].is_single_row =
          is_row_identifier && !is_threshold && extreme_rows_[index].numbering.partition.empty();
      if (is_complement || is_threshold) tests.if_false.insert(index);
      if (!is_complement || is_threshold) tests.if_true.insert(index);
    }
  }
  return tests;
}

ExtremeRowTests LineageTracer::TraceExtremeCase(const ExpressionPtr& expression) {
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  ExtremeRowTests tests = TraceExtremeRows(arguments.back());
  // A CASE that returns the operands of its inequality is least() or greatest(), and selects no rows.
  if (arguments.size() == 3 && IsOrderComparison(arguments[0]) && IsTemporal(expression->type) &&
      ContainsEqual(arguments[0]->arguments, arguments[1]) &&
      ContainsEqual(arguments[0]->arguments, arguments[2])) {
    tests.Merge(TraceExtremeRows(arguments[1]));
    return tests;
  }
  bool is_flag = GetColumns(arguments.back()).empty();
  bool has_later_value = !IsZeroOrNull(arguments.back());
  for (size_t end = arguments.size() - 1; end > 0; end -= 2) {
    const ExtremeRowTests condition = TraceExtremeRows(arguments[end - 2]);
    const bool has_value = !IsZeroOrNull(arguments[end - 1]);
    tests.Merge(TraceExtremeRows(arguments[end - 1]));
    InsertAll(has_value ? tests.if_true : tests.if_false, condition.if_true);
    InsertAll(has_later_value ? tests.if_true : tests.if_false, condition.if_false);
    has_later_value |= has_value;
    is_flag &= GetColumns(arguments[end - 1]).empty();
  }
  // Other rows can have the result zero too.
  if (!is_flag && expression->type != kBooleanType) tests.if_false.clear();
  return tests;
}

ExtremeRowTests LineageTracer::TraceExtremeRows(const ExpressionPtr& expression) {
  if (IsColumn(expression)) return extreme_row_columns_[expression->column];
  if (const auto known = extreme_row_expressions_.find(expression); known != extreme_row_expressions_.end())
    return known->second;
  if (expression->kind == ExpressionKind::kCase)
    return extreme_row_expressions_[expression] = TraceExtremeCase(expression);
  const std::vector<ExpressionPtr>& arguments = expression->arguments;
  ExtremeRowTests tests;
  for (const ExpressionPtr& argument : arguments) tests.Merge(TraceExtremeRows(argument));
  const bool is_comparison =
      IsComparison(expression) ||
      IsCallOf(expression, {Function::kIn, Function::kIsDistinctFrom, Function::kIsNotDistinctFrom});
  const bool has_literal = std::ranges::any_of(
      arguments, [](const ExpressionPtr& argument) { return GetColumns(argument).empty(); });
  if (IsCallOf(expression, {Function::kNot})) {
    std::swap(tests.if_true, tests.if_false);
  } else if (!IsCallOf(expression,
                       {Function::kAnd, Function::kOr, Function::kMultiply, Function::kCoalesce}) &&
             expression->kind != ExpressionKind::kCast) {
    // A literal can stand for the missing value of an identifier or a date.
    const auto has_placeholder = [&](const Source& source) {
      return graph_.IsIdentifier(source.origin) ||
             (graph_.IsTime(source.origin) && !IsOrderComparison(expression) &&
              IsTemporal(arguments[0]->type));
    };
    if (is_comparison && has_literal && !tests.if_null.empty() &&
        std::ranges::any_of(ListExactSources(TraceValues(arguments)), has_placeholder))
      InsertAll(tests.if_true, tests.if_null);
    InsertAll(tests.if_true, tests.if_false);
    tests.if_false = tests.if_true;
  }
  if (IsCallOf(expression, {Function::kIsNull})) InsertAll(tests.if_true, tests.if_null);
  if (IsCallOf(expression, {Function::kIsNotNull})) InsertAll(tests.if_false, tests.if_null);
  if (IsCallOf(expression, {Function::kIsNull, Function::kIsNotNull})) tests.if_null.clear();
  for (size_t index = 0; is_comparison && index < arguments.size(); ++index) {
    if (arguments.size() == 2) tests.Merge(TraceKeyChange(expression, index));
    if (IsOrderComparison(expression)) tests.Merge(TraceValidityInterval(expression, index));
    for (const ColumnId call_column : ListCallColumns(arguments[index])) {
      const auto pick = picked_rows_.find(call_column);
      if (pick != picked_rows_.end() && !HasOneResult(expression, index, pick->second.function))
        tests.Merge(TraceExtremeComparison(expression, index, pick->second));
    }
  }
  return extreme_row_expressions_[expression] = tests;
}

std::set<size_t> LineageTracer::ListUnmatchedExtremes(const ExpressionPtr& condition,
                                                      const std::set<Source>& left_sources,
                                                      const Sources& partition) {
  std::set<ExpressionPtr> visited;
  std::vector<ExpressionPtr> comparisons;
  CollectOrderComparisons(condition, visited, comparisons);
  std::map<std::pair<Source, ColumnId>, size_t> comparison_counts;  // by left value and right scan
  for (const ExpressionPtr& comparison : comparisons) {
    const std::set<Source> operands = ListExactSources(TraceValues(comparison->arguments));
    for (const Source& value : operands) {
      const auto is_other_row = [&](const Source& other) {
        return other.origin.column == value.origin.column && !left_sources.contains(other);
      };
      const auto other = std::ranges::find_if(operands, is_other_row);
      if (!left_sources.contains(value) || !CanOrderRows(value) || other == operands.end()) continue;
      const bool is_range = ContainsCallOf(comparison, Function::kAbs) ||
                            (!graph_.IsRowIdentifier(value.origin) &&
                             std::ranges::any_of(comparison->arguments, HasLargeOffset));
      comparison_counts[{value, other->origin.scan_id}] += is_range ? 2 : 1;
    }
  }
  std::set<size_t> indexes;
  // Two comparisons form a band, which any number of a key's rows can lack a match in.
  for (const auto& [operands, count] : comparison_counts) {
    if (count != 1) continue;
    const Origin& value = operands.first.origin;
    indexes.insert(AddExtremeRows(partition, {value.scan_id}, value.column));
    for (const Source& source : leaves_.at(operands.second).columns) {
      if (selectors_.contains(source) || TraceValue(condition).contains(source))
        extreme_rows_.back().required_selectors.insert({kRowValue, {value.scan_id, source.origin.column}});
    }
  }
  return indexes;
}

std::set<size_t> LineageTracer::ListUnmatchedExtremes(const PlanPtr& plan, const Join& join) {
  std::set<size_t> indexes;
  Sources partition;
  for (const auto& [left, right] : ListEqualities(join.condition)) {
    for (const auto& [key, other] : {std::pair(left, right), std::pair(right, left)}) {
      if (!ReadsOnly(key, GetColumns(plan->inputs[0])) || GetColumns(left).empty() ||
          GetColumns(right).empty())
        continue;
      MergeSources(partition, TraceValue(key));
      indexes.merge(ListRemainingExtremes(key, other, plan->inputs[1]));
    }
  }
  indexes.merge(
      ListUnmatchedExtremes(join.condition, ListExactSources(TraceColumns(plan->inputs[0])), partition));
  return indexes;
}

std::set<size_t> LineageTracer::ListRemainingExtremes(const Origin& kept, const Origin& excluded,
                                                      const PlanPtr& exclusions) {
  std::vector<ExpressionPtr> conditions;
  CollectRequiredConditions(exclusions, conditions);
  const ExpressionPtr condition = MakeConjunction(conditions);
  const std::set<Source>& columns = leaves_.at(excluded.scan_id).columns;
  const auto reads_excluded_row = [&](const ExpressionPtr& operand) {
    const Sources sources = TraceValue(operand);
    return std::ranges::any_of(columns, [&](const Source& column) { return sources.contains(column); });
  };
  Sources partition;
  for (const auto& [left, right] : ListEqualities(condition)) {
    if (reads_excluded_row(left) != reads_excluded_row(right) && !GetColumns(left).empty() &&
        !GetColumns(right).empty())
      MergeSources(partition, TraceValue(reads_excluded_row(left) ? left : right));
  }
  std::set<size_t> omitted = ListUnmatchedExtremes(condition, columns, partition);
  InsertAll(omitted, TraceExtremeRows(condition).if_false);
  // Any number of rows can fail a further condition, unless the remaining rows must meet it too.
  std::set<Source> required_selectors;
  for (const ExpressionPtr& conjunct : SplitConjunction(condition)) {
    if (!TraceExtremeRows(conjunct).if_false.empty()) continue;
    std::map<ColumnReference, std::set<ColumnId>> scans_by_column;
    for (const auto& [source, resolution] : TraceValue(conjunct)) {
      if (source.IsDirect() && source.origin.column.table == kept.column.table)
        scans_by_column[source.origin.column].insert(source.origin.scan_id);
    }
    for (const auto& [column, scans] : scans_by_column) {
      if (scans.size() == 1 && !graph_.IsRowIdentifier({kept.scan_id, column}) &&
          !partition.contains({kRowValue, {excluded.scan_id, column}}))
        required_selectors.insert({kRowValue, {kept.scan_id, column}});
    }
  }
  std::set<size_t> indexes;
  for (const size_t index : omitted) {
    ExtremeRows rows = extreme_rows_[index];
    if (!rows.numbering.scans.contains(excluded.scan_id)) continue;
    rows.numbering.scans = {kept.scan_id};
    rows.required_selectors = required_selectors;
    indexes.insert(extreme_rows_.size());
    extreme_rows_.push_back(std::move(rows));
  }
  return indexes;
}

std::set<size_t> LineageTracer::ListRemainingExtremes(const ExpressionPtr& kept_key,
                                                      const ExpressionPtr& excluded_key,
                                                      const PlanPtr& exclusions) {
  std::set<size_t> indexes;
  for (const Source& kept : ListExactSources(TraceValue(kept_key))) {
    for (const Source& excluded : ListExactSources(TraceValue(excluded_key))) {
      if (CanOrderRows(kept) && kept.origin.column == excluded.origin.column &&
          kept.origin != excluded.origin)
        indexes.merge(ListRemainingExtremes(kept.origin, excluded.origin, exclusions));
    }
  }
  return indexes;
}

void LineageTracer::RecordSetDifference(const PlanPtr& plan, const Aggregate& aggregate) {
  const PlanPtr& input = plan->inputs[0];
  if (input->GetIf<Union>() == nullptr || aggregate.calls.empty() ||
      aggregate.calls.back().function != Function::kBoolAnd)
    return;
  const PlanPtr& exclusions = input->inputs.back();
  for (size_t index = 0; index < input->columns.size(); ++index) {
    InsertAll(extreme_row_columns_[plan->columns.back().id].if_true,
              ListRemainingExtremes(MakeColumn(input->inputs.front()->columns[index]),
                                    MakeColumn(exclusions->columns[index]), exclusions));
  }
}

void LineageTracer::RecordExtremeRows(const PlanPtr& plan) {
  if (!options_.traces_positions) return;
  for (const auto& [column, definition] : ListDefinitions(plan))
    extreme_row_columns_[column].Merge(TraceExtremeRows(definition));
  if (const auto* aggregate = plan->GetIf<Aggregate>()) RecordSetDifference(plan, *aggregate);
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr && plan->GetIf<Filter>() == nullptr) return;
  const std::set<size_t> matched = TraceExtremeRows(GetExpressions(plan->op).front()).if_true;
  if (join == nullptr || join->type == JoinType::kInner || join->type == JoinType::kSemi)
    return InsertAll(selected_extreme_rows_, matched);
  const std::set<size_t> unmatched = ListUnmatchedExtremes(plan, *join);
  if (join->type == JoinType::kAnti) return InsertAll(selected_extreme_rows_, unmatched);
  if (join->type == JoinType::kMark) {
    extreme_row_columns_[plan->columns.back().id] = {matched, unmatched};
    return;
  }
  for (const PlanColumn& column : plan->inputs[1]->columns)
    extreme_row_columns_[column.id].Merge({.if_true = matched, .if_null = unmatched});
}

void LineageTracer::RecordPickedNeighbor(const Window& window, const WindowCall& window_call, ColumnId column,
                                         const Sources& partition) {
  const auto& [call, frame] = window_call;
  const RowNumbering& numbering = numberings_[{.scan_id = column, .is_row_number = true}];
  const std::set<size_t> indexes = {AddExtremeRows(partition, numbering.scans, {})};
  ExtremeRowTests& tests = extreme_row_columns_[column];
  // Only an ASOF join is imported as such a window. It picks one row per key and threshold.
  if (window.is_peer_order_irrelevant) {
    for (const ExpressionPtr& key : window.partitions) {
      const std::set<Source> sources = ListExactSources(TraceValue(key));
      if (std::ranges::none_of(sources, [&](const Source& source) { return graph_.IsHidden(source.origin); }))
        continue;
      for (const Source& source : sources) asof_keys_.insert(source.origin);
    }
    Sources thresholds = TraceValue(window.order.at(0).expression);
    const std::set<Source> values = ListExactSources(TraceValue(call.arguments.at(0)));
    for (const Source& order : ListExactSources(thresholds)) {
      const auto is_picked = [&](const Source& value) {
        return CanOrderRows(value) && value.origin.scan_id == order.origin.scan_id;
      };
      if (!CanOrderRows(order) || std::ranges::none_of(values, is_picked)) continue;
      tests.if_true = indexes;
      thresholds.erase(order);
      // Few thresholds of the unique key name few rows, as few values of it do.
      extreme_rows_.back().is_single_row =
          numbering.keys.empty() && graph_.IsRowIdentifier(order.origin) &&
          std::ranges::none_of(ListExactSources(thresholds), [&](const Source& threshold) {
            return graph_.HasManyValues(threshold.origin);
          });
    }
    std::erase_if(thresholds, [&](const auto& entry) {
      return !entry.first.IsDirect() || !graph_.IsHidden(entry.first.origin);
    });
    extreme_rows_.back().thresholds = std::move(thresholds);
    return;
  }
  const bool has_offset = call.function == Function::kLag || call.function == Function::kLead;
  const bool is_aggregate = GetDefinition(call.function).kind == FunctionKind::kAggregate;
  PickedRow& pick = RecordPickedRow(call, column, partition);
  pick.is_moving = is_aggregate ? frame.start || frame.end : !PicksSameRowInEachFrame(window_call);
  pick.is_extreme =
      !pick.is_moving || (is_aggregate && (!frame.start || !frame.end) && frame.ContainsCurrentRow());
  if (!has_offset && frame.ContainsCurrentRow()) return;
  pick.sort_keys = numbering.partition;
  for (const SortKey& key : window.order) {
    const std::set<Source> sources = ListExactSources(TraceValue(key.expression));
    for (const Source& source : sources) pick.sort_keys.insert(source.origin);
    if (std::ranges::any_of(sources, [&](const Source& source) { return CanOrderRows(source); })) break;
  }
  // A constant differs from its default in the first or last rows alone.
  tests = GetColumns(call.arguments.at(0)).empty() ? ExtremeRowTests{indexes, indexes}
                                                   : ExtremeRowTests{.if_null = indexes};
}

bool LineageTracer::GroupsByPartition(const RowNumbering& numbering, const IdentifiedScans& scans) const {
  std::set<ColumnReference> columns;
  for (const Source& source : AddDeterminedSources(ListExactSources(scans.group_sources)))
    columns.insert(source.origin.column);
  const auto is_grouped = [&](const Origin& origin) {
    // An ASOF join links its keys without an equality.
    return columns.contains(origin.column) ||
           std::ranges::any_of(links_.ListTestedOrigins(origin), [&](const Origin& linked) {
             return numbering.partition.contains(linked) && columns.contains(linked.column);
           });
  };
  if (numbering.keys.empty() || !std::ranges::all_of(numbering.keys, is_grouped, &Source::origin))
    return false;
  for (const Source& source : std::views::keys(scans.group_sources)) {
    if (source.IsDirect()) columns.insert(source.origin.column);
  }
  return std::ranges::all_of(ListIndependentColumns(numbering), is_grouped);
}

bool LineageTracer::SelectsExtremeRows(const AggregateCall& call, const IdentifiedScans& scans,
                                       const Origin& value) {
  if (!options_.traces_positions) return false;
  std::set<size_t> indexes = selected_extreme_rows_;
  for (const ExpressionPtr& expression : GetExpressions(Aggregate{.calls = {call}}))
    InsertAll(indexes, TraceExtremeRows(expression).if_true);
  for (const TracedGroup& group : scans.groups) {
    const ExtremeRowTests tests = TraceExtremeRows(group.expression);
    InsertAll(indexes, tests.if_true);
    InsertAll(indexes, tests.if_false);
  }
  return std::ranges::any_of(indexes, [&](size_t index) {
    const auto& [numbering, column, is_single_row, required_selectors, thresholds] = extreme_rows_[index];
    if (!std::ranges::includes(std::views::keys(selectors_), required_selectors)) return false;
    for (const auto& [threshold, resolution] : thresholds) {
      if (graph_.IsReleasable(threshold.origin) &&
          (fixed_sources_.contains(threshold) || !graph_.HasManyValues(threshold.origin) ||
           CountFilteredRows(scans.input, threshold.origin.scan_id) <= kFewValuesBound))
        continue;
      const auto group = scans.group_sources.find(threshold);
      if (group == scans.group_sources.end() ||
          (!group->second.IsExact() &&
           (resolution.IsExact() ||
            group->second.GetClasses().CountCombinations() < resolution.GetClasses().CountCombinations())))
        return false;
    }
    return value.column != column &&
           (numbering.tables.contains(value.column.table) ||
            AddLookupScans(numbering.scans).contains(value.scan_id)) &&
           (is_single_row || GroupsByPartition(numbering, scans));
  });
}

}  // namespace tercet::lineage
