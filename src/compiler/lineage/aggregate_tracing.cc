// The sources of the results of aggregates.
#include <algorithm>
#include <limits>
#include <span>

#include "compiler/lineage/equalities.h"
#include "compiler/lineage/lineage_tracer.h"
#include "compiler/lineage/literals.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

namespace {

// Whether `call` returns its argument's value in a row that another column chooses.
bool PicksRow(const AggregateCall& call) {
  return HasProperty(call.function, FunctionProperty::kSelectsRow) && call.function != Function::kMode;
}

}  // namespace

Sources LineageTracer::SummarizeSources(const Sources& sources, const IdentifiedScans& scans,
                                        SourceUse summary_use) {
  Sources result;
  for (const auto& [source, resolution] : sources) {
    if (scans.includes_all || scans.grouped.contains(source.origin.scan_id)) {
      result[source].Merge(resolution);
    } else if (source.use != kRowSelector) {
      result[{source.IsDirect() || summary_use == kAggregate ? summary_use : source.use, source.origin}]
          .Merge(resolution);
    }
  }
  for (const Source& cause : scans.causes) result[{kRowSelector, cause.origin}];
  return result;
}

Sources LineageTracer::TraceProtectedValues(const AggregateCall& call) {
  if (IsCount(call) || call.arguments.empty()) return {};
  Sources values;
  for (const auto& [source, resolution] : TraceValue(call.arguments[0])) {
    if (!graph_.IsProtected(source)) continue;
    values[{kRowValue, source.origin, source.is_from_small_group || !resolution.IsExact()}].Merge(resolution);
  }
  return values;
}

Sources LineageTracer::TracePickedValues(const AggregateCall& call, const IdentifiedScans& scans) {
  if (IsCount(call) || call.arguments.empty()) return {};
  Sources result;
  if (PicksValue(call)) {
    for (const auto& [source, resolution] : TraceValue(call.arguments.at(0))) {
      if (source.use == kRowValue || source.use == kPickedValue)
        result[{kPickedValue, source.origin}].Merge(resolution);
    }
  }
  // An extreme of the distance to each of many unrelated values is the row next to that value.
  const auto is_threshold = [&](const Source& source) {
    return graph_.IsReleasable(source.origin) && graph_.HasManyValues(source.origin) &&
           ListExactSources(scans.group_sources).contains(source) &&
           links_.ListSeparatedSources(source.origin.scan_id).empty();
  };
  const bool has_threshold =
      PicksValue(call) && std::ranges::any_of(ListExactSources(TraceValue(call.arguments[0])), is_threshold);
  for (const auto& [source, resolution] : TraceValue(call.arguments[0])) {
    if (!graph_.IsProtected(source)) continue;
    const GroupSize max_size =
        PicksValue(call) || source.is_from_small_group ? GroupSize::kSmall : GroupSize::kSingleRow;
    if (RecordQuantile(call, scans, source.origin) || has_threshold || RepeatsRowValue(call, scans) ||
        std::min(scans.group_size, EstimateJoinedGroupSize(scans, source.origin)) <= max_size ||
        CanSelectFewRows(call, scans.group_sources, source.origin) ||
        CanSelectFewPositions(call, scans, source.origin) || SelectsExtremeRows(call, scans, source.origin))
      result[{kRowValue, source.origin, /*is_from_small_group=*/true}].Merge(resolution);
  }
  return result;
}

Resolution LineageTracer::MergeExactResolutions(const Sources& sources) const {
  Resolution merged;
  for (const auto& [source, resolution] : sources) {
    if (resolution.IsExact() && graph_.HasManyValues(source.origin)) merged.Merge(resolution);
  }
  return merged;
}

void LineageTracer::AddSummary(ColumnId column, const Resolution& resolution, const Sources& group_sources,
                               Sources& sources) {
  const Origin origin{.scan_id = column, .is_summary = true};
  sources[{kAggregate, origin}] = resolution;
  summarized_groups_[origin] = group_sources;
}

void LineageTracer::AddRowNumber(ColumnId column, const Resolution& resolution,
                                 const std::set<Source>& partition, Sources& sources) {
  const Origin origin{.scan_id = column, .is_row_number = true};
  sources[{kRowValue, origin}] = resolution;
  numbered_partitions_[origin] = partition;
}

void LineageTracer::TraceSummary(const AggregateCall& call, ColumnId column, const IdentifiedScans& scans,
                                 Sources& sources) {
  std::erase_if(sources, [](const auto& entry) { return entry.first.origin.is_summary; });
  Sources arguments = IsCount(call) ? Sources() : TraceValues(call.arguments);
  // A scalar subquery passes a row number on.
  for (const auto& [source, resolution] : Sources(arguments)) {
    if (!source.origin.is_row_number || !source.IsDirect() || !HasHiddenCause(scans)) continue;
    sources.emplace(source, resolution);
    if (PicksValue(call)) arguments.erase(source);
  }
  const Resolution resolution = MergeExactResolutions(arguments);
  AddSummary(column, resolution, scans.group_sources, sources);
  TraceSummaryLabels(call, column, scans);
  std::set<ColumnId> row_scans;
  for (const Source& cause : scans.causes) {
    if (!graph_.IsReleasable(cause.origin)) row_scans.insert(cause.origin.scan_id);
  }
  if (const auto partition = links_.FindRankPartition(row_scans)) {
    Sources keys;
    for (const Source& key : *partition) keys[key] = Resolution(kVarcharType);
    if (resolution.IsExact() || PicksValue(call)) {
      extreme_row_columns_[column].if_null.insert(AddExtremeRows(keys, row_scans, {}));
      // A correlated subquery has its own scan of the outer table.
      for (const Source& cause : scans.causes)
        extreme_rows_.back().numbering.tables.insert(cause.origin.column.table);
      return;
    }
    Resolution rank = GetCountResolution(call);
    rank.SetPositions(PositionSelection::MakeRunningCount(
        IsCount(call) ? 1 : factors_.TraceValue(call.arguments.at(0)).maximum,
        std::numeric_limits<double>::infinity()));
    AddRowNumber(column, rank, *partition, sources);
    DefineNumbering(column, scans.input, keys);
    running_totals_.insert({.scan_id = column, .is_row_number = true});
  }
}

double LineageTracer::CountMatchingRows(ColumnId scan_id, const std::set<ColumnId>& other_scans) const {
  const Leaf& leaf = leaves_.at(scan_id);
  std::set<size_t> join_columns;
  for (const Source& column : leaf.columns) {
    for (const Source& equal : graph_.AddEqualSources({column}, /*requires_many_values=*/false)) {
      if (other_scans.contains(equal.origin.scan_id)) join_columns.insert(column.origin.column.column);
    }
  }
  return std::min(leaf.row_count, static_cast<double>(options_.count_matches(
                                      leaf.columns.begin()->origin.column.table, join_columns)));
}

void LineageTracer::TraceSummaryLabels(const AggregateCall& call, ColumnId column,
                                       const IdentifiedScans& scans) {
  std::set<ColumnId> hidden_scans;
  std::set<ColumnId> releasable_scans;
  for (const PlanPtr& node : ListNodes(scans.input)) {
    if (!node->inputs.empty() || node->columns.empty()) continue;
    const Origin& origin = leaves_.at(node->columns.front().id).columns.begin()->origin;
    (graph_.IsHidden(origin) ? hidden_scans : releasable_scans).insert(origin.scan_id);
  }
  if (scans.groups.empty() || releasable_scans.empty() || (!hidden_scans.empty() && !HasHiddenCause(scans)))
    return;
  const std::set<ColumnId> lookups = AddLookupScans(hidden_scans);
  double match_count = 1;
  for (const ColumnId scan : releasable_scans) {
    if (!lookups.contains(scan)) match_count *= CountMatchingRows(scan, lookups);
  }
  for (const ColumnId scan : releasable_scans) {
    // The result counts as one more column of constant rows in that scan.
    const Origin label{.scan_id = scan,
                       .column = {"", leaves_.at(scan).columns.size()},
                       .has_few_rows = PicksValue(call) || match_count <= kFewValuesBound};
    summary_labels_[{.scan_id = column, .is_summary = true}][{kAggregate, label}] = GetCountResolution({});
  }
}

bool LineageTracer::RecordQuantile(const AggregateCall& call, const IdentifiedScans& scans,
                                   const Origin& value) {
  constexpr size_t kMaxQuantilesPerKey = 5;
  if (!HasProperty(call.function, FunctionProperty::kQuantile)) return false;
  const bool has_key = HasEntityKey(ListExactSources(scans.group_sources));
  std::set<double>& fractions = quantile_fractions_[{value.column, has_key}];
  for (const ExpressionPtr& fraction : std::span(call.arguments).subspan(1))
    fractions.insert(FindLiteralNumber(fraction).value_or(0));
  return (has_key && CountUnitedSeriesValues(scans) > kMaxQuantilesPerKey) ||
         fractions.size() > (has_key ? kMaxQuantilesPerKey : kFewValuesBound);
}

Resolution LineageTracer::GetCountResolution(const AggregateCall& call) {
  const bool is_weighted = !IsCount(call) && !call.arguments.empty();
  return Resolution(ParseType("INTEGER"))
      .Scale(is_weighted ? std::max(1.0, factors_.TraceValue(call.arguments[0]).maximum) : 1);
}

PickedRow& LineageTracer::RecordPickedRow(const AggregateCall& call, ColumnId column,
                                          const Sources& partition) {
  PickedRow& row = picked_rows_[column] = {{}, partition, call.function};
  for (const Source& source : ListExactSources(TraceValue(call.arguments.at(0))))
    row.values.insert(source.origin);
  return row;
}

Sources LineageTracer::TraceCall(const AggregateCall& call, ColumnId column, const IdentifiedScans& scans) {
  const std::set<Source> grouping = ListExactSources(scans.group_sources);
  const Sources arguments = TraceValues(call.arguments);
  Sources result = SummarizeSources(arguments, scans, kAggregate);
  TraceSummary(call, column, scans, result);
  if (PicksValue(call)) RecordPickedRow(call, column, scans.group_sources);
  const std::set<ColumnId> single_row_scans = ListSingleRowScans(call, grouping);
  for (const Source& source : links_.ListSourcesWithThresholds()) {
    if (single_row_scans.contains(source.origin.scan_id) ||
        CanSelectFewRows(call, scans.group_sources, source.origin) ||
        CanSelectFewPositions(call, scans, source.origin) || SelectsExtremeRows(call, scans, source.origin))
      result[{kRowValue, source.origin, /*is_from_small_group=*/true}] = Resolution(kVarcharType);
  }
  for (const auto& [source, resolution] : arguments) {
    if (source.use == kRowValue && single_row_scans.contains(source.origin.scan_id))
      result[source].Merge(resolution);
  }
  MergeSources(result, TracePickedValues(call, scans));
  grouped_calls_[column] = {scans.groups, ListsValues(call)};
  repeated_calls_[column] = {column};
  const bool has_many_groups = std::ranges::any_of(
      grouping, [&](const Source& source) { return graph_.HasManyValues(source.origin); });
  if (has_many_groups && PicksRow(call)) MergeSources(result, TraceProtectedValues(call));
  if (ListsValues(call)) {
    MergeSources(result, TraceProtectedValues(call));
    std::set<Source> listed = ListExactSources(TraceValue(call.arguments.at(0)));
    for (const Source& label : std::set(listed)) {
      if (graph_.IsReleasable(label.origin) && graph_.HasManyValues(label.origin))
        listed.merge(links_.ListSeparatedSources(label.origin.scan_id));
    }
    for (const Source& source : graph_.ListProtectedSources(listed))
      result[source] = Resolution(kVarcharType);
  }
  return result;
}

bool LineageTracer::CountsRows(const AggregateCall& call) {
  if (call.filter && !GetColumns(call.filter).empty()) return false;
  const auto is_constant = [](const ExpressionPtr& argument) { return GetColumns(argument).empty(); };
  if (!IsCount(call))
    return (call.function == Function::kSum || call.function == Function::kCountIf) && !call.is_distinct &&
           FindLiteralNumber(call.arguments[0]) == 1;
  if (call.is_distinct) {
    return std::ranges::any_of(ListExactSources(TraceValues(call.arguments)), [&](const Source& source) {
      return graph_.IsProtected(source) && graph_.IsRowIdentifier(source.origin);
    });
  }
  return std::ranges::all_of(call.arguments, IsColumn) || std::ranges::all_of(call.arguments, is_constant);
}

void LineageTracer::RecordCallConditions(const AggregateCall& call) {
  if (call.function == Function::kProduct)
    links_.RecordNonlinearCall(TraceValues(call.arguments), /*is_rounding=*/false);
  for (const ExpressionPtr& argument : call.arguments) {
    if (call.is_distinct && !IsSeparable(argument, /*requires_many_values=*/false))
      links_.RecordNonlinearCall(TraceValue(argument), /*is_rounding=*/true);
  }
  for (const ExpressionPtr& expression : GetExpressions(Aggregate{.calls = {call}})) {
    RecordPartialEqualities(expression);
    Sources conditions = TraceValue(expression);
    std::erase_if(conditions, [](const auto& entry) { return entry.second.IsExact(); });
    MergeSources(selectors_, conditions);
  }
}

void LineageTracer::RecordNonlinearResults(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups) {
  const std::set<Source> grouping = ListExactSources(TraceValues(groups));
  const auto record_operands = [&](const ExpressionPtr& expression) {
    if (IsSeparable(expression, /*requires_many_values=*/false)) return;
    const Sources operands = TraceValue(expression);
    const bool reads_label = std::ranges::any_of(ListExactSources(operands), [&](const Source& source) {
      return graph_.IsReleasable(source.origin) && grouping.contains(source);
    });
    // An extreme of amounts that each day's rate converts is as ordinary as their rounding.
    links_.RecordNonlinearCall(operands, /*is_rounding=*/!reads_label);
  };
  for (const auto& [call, column] : ListCalls(plan)) {
    if (call.is_distinct ||
        (!IsCount(call) && call.function != Function::kSum && call.function != Function::kAvg))
      std::ranges::for_each(GetExpressions(Aggregate{.calls = {call}}), record_operands);
  }
  const auto* window = plan->GetIf<Window>();
  for (const ExpressionPtr& key : window == nullptr ? groups : GetExpressions(Window{groups, window->order}))
    record_operands(key);
}

std::set<Source> LineageTracer::TraceAggregate(const PlanPtr& plan, const Aggregate& aggregate) {
  for (const AggregateCall& call : aggregate.calls) RecordCallConditions(call);
  const std::vector<ExpressionPtr>& groups = aggregate.groups;
  IdentifiedScans scans = IdentifyScans(plan->inputs[0], groups);
  scans.includes_all |= KeepsVeryFewRows(plan->inputs[0]);
  if (!scans.includes_all && !HasHiddenCause(scans) &&
      (scans.group_size > GroupSize::kSingleRow || !options_.traces_positions))
    row_groups_[plan] = scans.group_sources;
  std::map<ColumnId, Sources> values;
  for (size_t index = 0; index < aggregate.calls.size(); ++index) {
    const ColumnId column = plan->columns[groups.size() + index].id;
    sources_[column] = TraceCall(aggregate.calls[index], column, scans);
    values[column] = TraceProtectedValues(aggregate.calls[index]);
  }
  for (size_t index = 0; index < aggregate.calls.size(); ++index) {
    const PlanColumn& column = plan->columns[groups.size() + index];
    if (!CountsRows(aggregate.calls[index])) continue;
    counted_values_[column.id] = values;
    counts_[column.id] = column;
  }
  for (size_t index = 0; index < groups.size(); ++index)
    sources_[plan->columns[index].id] =
        SummarizeSources(TraceGroup(plan->inputs[0], groups[index]), scans, kGroup);
  RecordNonlinearResults(plan, groups);
  return graph_.AddEqualSources(ListExactSources(scans.group_sources), /*requires_many_values=*/false);
}

}  // namespace tercet::lineage
