// Whether functions of a hidden date and the labels of joined calendars together name single days.
//
//   year, month, day_of_month                   labels of one calendar, or of several
//   date_trunc('month', opened), day_of_month   a label divides a bucket as day(opened) does
//   customer, day                               beside a key, even if a condition leaves few days
#include <algorithm>
#include <ranges>

#include "compiler/lineage/date_conditions.h"
#include "compiler/lineage/lineage_tracer.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

using enum SourceUse;

std::vector<ExpressionPtr> LineageTracer::ReplaceDaysByPeriods(const PlanPtr& input,
                                                               std::vector<ExpressionPtr> groups) {
  for (ExpressionPtr& group : groups) {
    const std::set<Source> sources = ListExactSources(TraceValue(group));
    if (group->type.kind != TypeKind::kDate || sources.size() != 1) continue;
    const Origin& origin = sources.begin()->origin;
    if (!graph_.IsReleasable(origin) || !HasManyLabels(input, group, origin, Resolution(group->type)) ||
        graph_
            .ListProtectedSources(
                links_.ListSeparatedSources(origin.scan_id, /*counts_matches=*/true, /*is_per_key=*/true))
            .empty() ||
        CountFilteredRows(input, origin.scan_id) <= kFewValuesBound)
      continue;
    const FilteredLeaf leaf = DeriveLeaf(input, origin.scan_id, options_);
    if (!leaf.CanEvaluate(group)) continue;
    const ExpressionPtr day = Substitute(group, leaf.definitions);
    if (const ExpressionPtr period = FindEquivalentPeriod(leaf, day))
      group = Substitute(period, {{day->column, group}});
  }
  return groups;
}

bool LineageTracer::IsCalendar(ColumnId scan_id, const Source& date, bool has_key) const {
  const std::set<Source> separated = links_.ListSeparatedSources(scan_id, /*counts_matches=*/true, has_key);
  if (!separated.contains(date)) return false;
  // An operand of a function of the date, such as a discount rate, is not matched with it.
  JoinLinks tests = links_;
  tests.RemoveNonlinearCallsOfAmounts();
  if (!tests.ListSeparatedSources(scan_id, /*counts_matches=*/true, has_key).contains(date)) return false;
  // A table that is joined by a key too describes entities, and so do the tables that are joined to it.
  if (std::ranges::any_of(separated,
                          [&](const Source& source) { return graph_.IsIdentifier(source.origin); }) &&
      (!graph_.IsProtected(date) ||
       std::ranges::count(links_.ListTestedOrigins(date.origin), scan_id, &Origin::scan_id) == 0))
    return false;
  // A lookup by other columns has one row for each hidden row, whatever its date.
  const Leaf& leaf = leaves_.at(scan_id);
  const FilteredLeaf unfiltered = FilterLeaf(leaf.plan, scan_id);
  std::set<Source> keys;
  std::vector<ExpressionPtr> key_columns;
  for (const Source& column : leaf.columns) {
    const std::set<Source> equals = graph_.AddEqualSources({column}, /*requires_many_values=*/false);
    if (equals.contains(date) ||
        std::ranges::none_of(equals, [&](const Source& equal) { return graph_.IsHidden(equal.origin); }))
      continue;
    keys.insert(column);
    key_columns.push_back(unfiltered.GetColumn(column.origin));
  }
  if (keys.empty()) return true;
  if (graph_.ListScansWithUniqueKey(keys, /*requires_many_values=*/false).contains(scan_id)) return false;
  const std::vector<SqlRow>* rows =
      options_.evaluate_plan(SelectDistinctValues(leaf.plan, std::move(key_columns)));
  return rows == nullptr || static_cast<double>(rows->size()) < leaf.row_count;
}

Sources LineageTracer::TraceDateOperands(const PlanPtr& input, const ExpressionPtr& group) {
  Sources operands = ExpandSummaries(input, group);
  // TraceGroup makes a bucket of an exact value with few results.
  for (const auto& [source, resolution] : TraceValue(group)) operands[source] = resolution;
  for (const ColumnId call_column : ListCallColumns(group)) MergeSources(operands, window_keys_[call_column]);
  // An aggregate of a calendar's column is a label if it has a result for each hidden row.
  std::set<ColumnId> summarized_scans;
  Sources summarized_groups;
  for (const Source& source : std::views::keys(operands)) {
    if (!source.origin.is_summary || summary_labels_[source.origin].empty()) continue;
    for (const Source& label : std::views::keys(summary_labels_[source.origin]))
      summarized_scans.insert(label.origin.scan_id);
    MergeSources(summarized_groups, summarized_groups_[source.origin]);
  }
  Sources arguments = operands;
  std::erase_if(arguments, [&](const auto& entry) {
    return entry.first.use < kAggregate || !summarized_scans.contains(entry.first.origin.scan_id);
  });
  // It is no finer than its arguments, nor than the groups that it was computed from.
  if (AreLabelGroups(summarized_groups)) {
    MergeSources(operands, summarized_groups);
    arguments.clear();
  }
  std::erase_if(operands, [](const auto& entry) {
    return !entry.first.IsDirect() || !entry.first.origin.IsScanColumn();
  });
  MergeSources(operands, arguments);
  return operands;
}

double LineageTracer::CountColumnValues(const Origin& origin) const {
  const auto& [table, column] = origin.column;
  return table.empty() ? leaves_.at(origin.scan_id).row_count
                       : static_cast<double>(options_.count_combinations(table, {column}));
}

bool LineageTracer::AreLabelGroups(const Sources& groups) const {
  return std::ranges::all_of(groups, [&](const auto& entry) {
    const auto& [source, resolution] = entry;
    return !source.IsDirect() ||
           (graph_.IsReleasable(source.origin) &&
            (!resolution.GetDateResolution().IsExact() || !graph_.HasManyValues(source.origin) ||
             options_.is_coarse_label(source.origin.column)));
  });
}

void LineageTracer::AddLookupOperands(Sources& operands, const std::set<ColumnId>& calendar_scans) const {
  std::set<ColumnId> visited = calendar_scans;
  for (size_t known_count = 0; std::exchange(known_count, operands.size()) < operands.size();) {
    for (const auto& [label, label_resolution] : Sources(operands)) {
      if (!graph_.IsReleasable(label.origin) || !visited.insert(label.origin.scan_id).second) continue;
      for (const JoinLinks::Link* link : links_.ListLinks(label.origin.scan_id)) {
        for (const auto& [source, resolution] : link->operands) {
          if (source.origin.IsScanColumn() && (!resolution.IsExact() || !graph_.HasManyValues(source.origin)))
            operands[source].Merge(resolution);
        }
      }
    }
  }
}

DateGroups LineageTracer::CollectDateGroups(const PlanPtr& input, const std::vector<ExpressionPtr>& groups,
                                            const Source& date, bool has_key) {
  std::set<ColumnId> calendar_scans;
  for (const PlanPtr& node : ListNodes(input)) {
    if (!node->inputs.empty() || node->columns.empty()) continue;
    const Origin& origin = leaves_.at(node->columns.front().id).columns.begin()->origin;
    if (graph_.IsReleasable(origin) && IsCalendar(origin.scan_id, date, has_key))
      calendar_scans.insert(origin.scan_id);
  }
  const std::set<Source> copies = graph_.AddEqualSources({date}, /*requires_many_values=*/true);
  DateGroups result;
  for (const ExpressionPtr& group : groups) {
    Sources operands = TraceDateOperands(input, group);
    // A label that equals another hidden column, such as the currency of a rate, is judged as that column.
    std::erase_if(operands, [&](const auto& entry) {
      const Origin& label = entry.first.origin;
      const auto is_hidden = [&](const Source& source) { return graph_.IsHidden(source.origin); };
      const std::set<Source> equals = graph_.AddEqualSources({entry.first}, /*requires_many_values=*/false);
      return calendar_scans.contains(label.scan_id) &&
             (std::ranges::any_of(equals, is_hidden) || asof_keys_.contains(label)) &&
             !equals.contains(date) && !graph_.IsTime(label) &&
             !links_.ListTestedOrigins(label).contains(date.origin);
    });
    const auto reads_date = [&](const Source& source) {
      return calendar_scans.contains(source.origin.scan_id) ||
             (copies.contains(source) && graph_.IsTime(source.origin));
    };
    const bool reads_only_date = std::ranges::all_of(std::views::keys(operands), reads_date);
    std::set<Origin> origins;
    double combination_count = 1;
    for (const Source& source : std::views::keys(operands)) {
      if (origins.insert(source.origin).second) combination_count *= CountColumnValues(source.origin);
    }
    const double result_count =
        std::min(combination_count, static_cast<double>(options_.count_results(input, group)));
    AddLookupOperands(operands, calendar_scans);
    std::erase_if(operands, [&](const auto& entry) { return !reads_date(entry.first); });
    if (operands.empty()) continue;
    result.groups.push_back(group);
    result.result_count *= std::max(result_count, 1.0);
    const bool has_spaced_results = HasSpacedValues(options_.get_bounds(input, group), group->type);
    for (auto& [source, resolution] : operands) {
      const Origin& origin = source.origin;
      if (graph_.GetType(date.origin).kind == TypeKind::kDate) resolution = resolution.GetDateResolution();
      const bool is_exact = resolution.IsExact() && !has_spaced_results &&
                            (reads_only_date || group->type.kind == TypeKind::kDate);
      if (!calendar_scans.contains(origin.scan_id)) {
        result.has_exact_date |= is_exact;
        if (!resolution.IsExact()) result.resolution.Merge(resolution);
        continue;
      }
      if (!result.calendars.contains(origin.scan_id)) {
        result.calendars.try_emplace(origin.scan_id, DeriveLeaf(input, origin.scan_id, options_), graph_,
                                     links_, options_);
      }
      JoinedCalendar& calendar = result.calendars.at(origin.scan_id);
      if (!resolution.IsExact() && !calendar.CanEvaluate(group) &&
          (graph_.IsTime(origin) || graph_.HasManyValues(origin))) {
        result.resolution.Merge(resolution);
      } else {
        calendar.AddLabel(group, result_count, origin,
                          is_exact && (resolution.IsIdentity() || graph_.IsTime(origin)));
      }
    }
  }
  return result;
}

bool LineageTracer::NamesSingleDays(const PlanPtr& input, const DateGroups& date_groups, const Source& date,
                                    bool is_per_key) {
  if (date_groups.result_count <= (is_per_key ? kMaxCloseDaysPerKey + 1 : kFewValuesBound)) return false;
  DateParts parts{.part_count = date_groups.resolution.CountResidues()};
  parts.AddPeriod(date_groups.resolution.GetSplitAllowance() * kMinDaysPerBucket);
  const auto& calendars = date_groups.calendars;
  if (calendars.empty() && parts.part_count == 1 && !(is_per_key && date_groups.has_exact_date)) return false;
  const FilteredLeaf hidden = DeriveLeaf(input, date.origin.scan_id, options_);
  const ExpressionPtr hidden_day = hidden.GetColumn(date.origin);
  if (const std::optional<std::set<double>> days = ListPossibleDays(hidden, hidden_day, options_)) {
    if (parts.PermitsSingleDays(*days, is_per_key)) return false;
    if (const auto groups = GroupPossibleDays(hidden, hidden_day, date_groups.groups, options_))
      return HasCloseNarrowGroups(*groups, is_per_key);
  }
  if (is_per_key) {
    if (date_groups.has_exact_date) return true;
    parts.AddPeriod(MeasureSelectedPeriod(hidden, hidden_day));
  }
  std::set<ColumnId> equated_scans;
  for (const Source& copy : graph_.AddEqualSources({date}, /*requires_many_values=*/false))
    equated_scans.insert(copy.origin.scan_id);
  for (const auto& [scan_id, calendar] : calendars) {
    std::vector<ExpressionPtr> functions = date_groups.groups;
    std::erase_if(functions, [&](const ExpressionPtr& group) { return !calendar.CanEvaluate(group); });
    std::optional<bool> names_days = calendar.EvaluateGroups(functions, is_per_key);
    if (!names_days && is_per_key) {
      functions = date_groups.groups;
      names_days = calendar.EvaluateDayFunctions(functions);
    }
    if (names_days &&
        (*names_days || (calendars.size() == 1 && functions.size() == date_groups.groups.size())))
      return *names_days;
    calendar.AddParts(parts, is_per_key, equated_scans.contains(scan_id));
  }
  return parts.AreNarrow();
}

std::set<Source> LineageTracer::ListSeparatedDates(const PlanPtr& input,
                                                   const std::vector<ExpressionPtr>& groups,
                                                   const std::set<Source>& grouping) {
  // The groups of rows that are groups themselves are no finer than those.
  if (row_groups_.contains(input)) return {};
  const bool has_key = HasManyValuedKey(grouping);
  const std::set<Source> grouped = graph_.ListProtectedSources(grouping);
  std::set<Source> dates;
  for (const PlanPtr& node : ListNodes(input)) {
    if (!node->inputs.empty() || node->columns.empty()) continue;
    for (const Source& date : leaves_.at(node->columns.front().id).columns) {
      if (!graph_.IsTime(date.origin) || grouped.contains(date)) continue;
      const bool is_protected = graph_.IsProtected(date);
      if (!is_protected && !(has_key && options_.is_repeated_date(date.origin.column))) continue;
      // A day is a bucket of a TIMESTAMP.
      const bool is_per_key = has_key && is_protected && graph_.GetType(date.origin).kind == TypeKind::kDate;
      if (NamesSingleDays(input, CollectDateGroups(input, groups, date, has_key), date, is_per_key))
        dates.insert(date);
    }
  }
  return dates;
}

}  // namespace tercet::lineage
