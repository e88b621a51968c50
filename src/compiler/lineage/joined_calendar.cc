#include "compiler/lineage/joined_calendar.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>

#include "compiler/lineage/date_conditions.h"
#include "plan/expression_traits.h"

namespace tercet::lineage {

bool DateParts::PermitsSingleDays(const std::set<double>& days, bool is_per_key) {
  if (!is_per_key || CountCloseDays(days) <= kMaxCloseDaysPerKey) return true;
  AddPeriod(*days.rbegin() - *days.begin() + 1);
  return false;
}

JoinedCalendar::JoinedCalendar(FilteredLeaf leaf, const SourceGraph& graph, const JoinLinks& links,
                               const LineageOptions& options)
    : leaf_(std::move(leaf)), graph_(graph), options_(options), has_known_rows_(leaf_.HasKnownRows(options)) {
  const ColumnId scan_id = leaf_.leaf->columns.front().id;
  const auto is_time = [&](const Source& source) {
    return source.origin.scan_id != scan_id &&
           (graph_.IsTime(source.origin) ||
            (graph_.IsReleasable(source.origin) && graph_.HasManyValues(source.origin)));
  };
  std::set<ExpressionPtr> visited;
  for (const JoinLinks::Link* link : links.ListLinks(scan_id)) {
    if (std::ranges::none_of(std::views::keys(link->operands), is_time)) continue;
    for (const auto& [source, resolution] : link->operands) {
      if (source.origin.scan_id == scan_id) tested_columns_.insert(source.origin);
      if (!is_time(source) || !resolution.IsExact()) continue;
      is_joined_by_parts_ = false;
      bucket_width_ = std::max(bucket_width_, resolution.GetMinBucketWidth());
      if (link->test) FindDayOperand(link->test, visited);
    }
  }
  for (const Origin& column : tested_columns_) {
    if (!day_ && IsTemporal(leaf_.GetColumn(column)->type)) day_ = leaf_.GetColumn(column);
  }
}

void JoinedCalendar::FindDayOperand(const ExpressionPtr& test, std::set<ExpressionPtr>& visited) {
  if (!visited.insert(test).second) return;
  const bool counts_days = IsComparison(test) || (test->type.kind == TypeKind::kDate &&
                                                  IsCallOf(test, {Function::kAdd, Function::kSubtract}));
  for (const ExpressionPtr& operand : test->arguments) {
    if (!CanEvaluate(operand) ||
        !(IsTemporal(operand->type) || (counts_days && operand->type.kind == TypeKind::kInteger))) {
      FindDayOperand(operand, visited);
    } else if (ExpressionPtr day = Substitute(operand, leaf_.definitions);
               !day_ || CountValues(day) > CountValues(day_)) {
      day_ = std::move(day);
    }
  }
}

size_t JoinedCalendar::CountValues(const ExpressionPtr& expression) const {
  const std::vector<SqlRow>* rows = options_.evaluate_plan(SelectDistinctValues(leaf_.rows, {expression}));
  return rows == nullptr ? SIZE_MAX : rows->size();
}

void JoinedCalendar::AddLabel(const ExpressionPtr& group, double result_count, const Origin& column,
                              bool is_whole_column) {
  labels_.push_back({group, result_count, column, is_whole_column,
                     CanEvaluate(group) ? Substitute(group, leaf_.definitions) : leaf_.GetColumn(column)});
}

std::optional<DaysByLabels> JoinedCalendar::GroupDays(std::vector<ExpressionPtr> expressions) const {
  const ptrdiff_t label_count = std::ssize(expressions);
  if (day_) {
    expressions.push_back(day_);
  } else {
    for (const Origin& column : tested_columns_) expressions.push_back(leaf_.GetColumn(column));
  }
  const std::vector<SqlRow>* rows =
      options_.evaluate_plan(SelectDistinctValues(leaf_.rows, std::move(expressions)));
  if (rows == nullptr) return std::nullopt;
  std::map<SqlRow, std::vector<SqlRow>> labels_by_day;
  for (const SqlRow& row : *rows)
    labels_by_day[{row.begin() + label_count, row.end()}].emplace_back(row.begin(),
                                                                       row.begin() + label_count);
  DaysByLabels groups;
  double rank = 0;
  for (const auto& [day, combinations] : labels_by_day) {
    if (day_ && IsNull(day[0])) continue;
    // Without a day number, the tested values count as consecutive days.
    const double day_number = day_ ? GetDayNumber(day[0], day_->type) : ++rank;
    for (const SqlRow& labels : combinations) groups[labels].insert(day_number);
  }
  return groups;
}

std::optional<bool> JoinedCalendar::EvaluateGroups(const std::vector<ExpressionPtr>& date_functions,
                                                   bool is_per_key) const {
  std::vector<ExpressionPtr> expressions;
  if (!has_known_rows_) {
    // The log can hold the days and the labels without another column that the query reads, such as a rate.
    for (const Label& label : labels_) {
      if (leaf_.CanEvaluate(label.group))
        FindOrAppend(expressions, Substitute(label.group, leaf_.definitions));
    }
    const std::optional<DaysByLabels> groups = day_ ? GroupDays(std::move(expressions)) : std::nullopt;
    return groups && HasCloseNarrowGroups(*groups, is_per_key, bucket_width_) ? std::optional(true)
                                                                              : std::nullopt;
  }
  for (const Label& label : labels_) FindOrAppend(expressions, label.expression);
  for (const ExpressionPtr& function : date_functions)
    FindOrAppend(expressions, Substitute(function, leaf_.definitions));
  const std::optional<DaysByLabels> groups = GroupDays(std::move(expressions));
  // An error can come from rows that the query's joins remove.
  return !groups || HasCloseNarrowGroups(*groups, is_per_key && (day_ || is_joined_by_parts_), bucket_width_);
}

std::optional<bool> JoinedCalendar::EvaluateDayFunctions(const std::vector<ExpressionPtr>& groups) const {
  if (has_known_rows_ || !day_ || CountUnfilteredDays() <= kFewValuesBound) return std::nullopt;
  const std::optional<DaysByLabels> days = GroupPossibleDays(leaf_, day_, groups, options_);
  if (!days) return std::nullopt;
  return HasCloseNarrowGroups(*days, /*is_per_key=*/true, bucket_width_);
}

double JoinedCalendar::EstimateDayDistance(double day_count) const {
  const std::optional<DaysByLabels> days = day_ ? GroupDays({day_}) : std::nullopt;
  return days ? MeasurePeriod(*days) : kAssumedDayCount / std::max(day_count, 1.0);
}

double JoinedCalendar::CountUnfilteredDays() const {
  const auto* scan = leaf_.leaf->GetIf<Scan>();
  if (scan == nullptr) return static_cast<double>(std::get<Values>(leaf_.leaf->op).rows.size());
  std::set<size_t> columns;
  for (const Origin& column : tested_columns_) columns.insert(column.column.column);
  return static_cast<double>(options_.count_combinations(scan->table, columns));
}

double JoinedCalendar::FindPeriod(const ExpressionPtr& label, const Origin& column) const {
  // A manifest or a distinct count is the same for a month and for a label that changes daily.
  if (has_known_rows_ || !options_.predates_logged_rows(column.column)) {
    const std::optional<DaysByLabels> groups = GroupDays({label});
    if (groups) return MeasurePeriod(*groups);
    if (has_known_rows_ || leaf_.rows == leaf_.leaf || !ReadsOnly(label, GetColumns(leaf_.leaf)) ||
        (day_ && !ReadsOnly(day_, GetColumns(leaf_.leaf))))
      return 0;
    // The log can hold the days and `label` without a column that a filter reads.
    JoinedCalendar unfiltered = *this;
    unfiltered.leaf_.rows = leaf_.leaf;
    return unfiltered.FindPeriod(label, column);
  }
  const std::string& table = column.column.table;
  const auto infer_period = [&](double day_count) {
    return InferPeriod(label->type, options_.get_bounds(leaf_.leaf, label),
                       static_cast<double>(options_.count_combinations(table, {column.column.column})),
                       day_count);
  };
  double period = 0;
  for (const Origin& tested : tested_columns_) {
    period = std::max(
        period,
        infer_period(static_cast<double>(options_.count_combinations(table, {tested.column.column}))));
    // A calendar of business days spans more days than it lists.
    if (const ExpressionPtr day = leaf_.GetColumn(tested); IsTemporal(day->type)) {
      const Range range = options_.get_bounds(leaf_.leaf, day).range;
      period = std::max(period, infer_period(GetDayNumber(BigInt(range.maximum - range.minimum), day->type)));
    }
  }
  return period;
}

double JoinedCalendar::CountParts(const std::vector<Label>& labels) const {
  if (labels.empty()) return 1;
  std::vector<ExpressionPtr> expressions;
  for (const Label& label : labels) FindOrAppend(expressions, label.expression);
  if (const std::optional<DaysByLabels> groups = GroupDays(std::move(expressions))) {
    // A label that each day has all values of, such as the currency of a rate, divides no period.
    std::set<double> all_days;
    double pair_count = 0;
    for (const std::set<double>& days : std::views::values(*groups)) {
      all_days.insert(days.begin(), days.end());
      pair_count += static_cast<double>(days.size());
    }
    return groups->empty() ? 1 : static_cast<double>(groups->size() * all_days.size()) / pair_count;
  }
  const auto* scan = leaf_.leaf->GetIf<Scan>();
  if (scan == nullptr) return std::numeric_limits<double>::infinity();
  const bool is_private = graph_.IsPrivate(labels.front().column);
  std::set<size_t> columns;
  std::set<Source> sources;
  std::map<ExpressionPtr, double> counts_by_group;
  bool has_weekday = false;
  for (const Label& label : labels) {
    columns.insert(label.column.column.column);
    sources.insert({.origin = label.column});
    const auto count =
        static_cast<double>(options_.count_combinations(scan->table, {label.column.column.column}));
    // As in InferPeriod, the number and the name of a weekday count once.
    if (!is_private && count == kDaysPerWeek && std::exchange(has_weekday, true)) continue;
    double& group_count = counts_by_group.emplace(label.group, 1).first->second;
    group_count = std::min(group_count * count, label.result_count);
  }
  double part_count = 1;
  for (const double count : std::views::values(counts_by_group)) part_count *= count;
  part_count = std::min(part_count, static_cast<double>(options_.count_combinations(scan->table, columns)));
  if (is_private || tested_columns_.size() != 1) return part_count;
  // Under a unique key, each row is another pair of a day and its labels.
  const Origin& day = *tested_columns_.begin();
  sources.insert({.origin = day});
  if (!graph_.ListScansWithUniqueKey(sources, /*requires_many_values=*/false).contains(day.scan_id))
    return part_count;
  return part_count * static_cast<double>(options_.count_combinations(scan->table, {day.column.column})) /
         static_cast<double>(options_.count_rows(scan->table));
}

void JoinedCalendar::AddConditionColumns(DateParts& parts, std::vector<Label>& labels) const {
  const Scan& scan = std::get<Scan>(leaf_.leaf->op);
  const bool can_name_days = parts.part_count * CountParts(labels) >= kDaysPerWeek;
  for (size_t index = 0; index < scan.column_indexes.size(); ++index) {
    const Origin origin{leaf_.leaf->columns.front().id, {scan.table, scan.column_indexes[index]}};
    const ExpressionPtr column = leaf_.GetColumn(origin);
    const auto is_column = [&](const Label& label) { return label.column == origin; };
    if (column->type == kBooleanType || leaf_.ListConditions(column->column).empty() ||
        std::ranges::any_of(labels, is_column))
      continue;
    if (day_ && AreEqual(column, day_)) {
      parts.AddPeriod(MeasureSelectedPeriod(leaf_, column));
    } else if (const double period = FindPeriod(column, origin); period > 0) {
      parts.AddPeriod(period);
    } else if (graph_.IsPrivate(origin) && can_name_days) {
      labels.push_back({column, /*result_count=*/1, origin, /*is_whole_column=*/true, column});
    }
  }
}

void JoinedCalendar::AddLabelParts(DateParts& parts, bool is_per_key) const {
  std::vector<Label> other_labels;
  for (const Label& label : labels_) {
    if (const double period = FindPeriod(label.expression, label.column); period > 0) {
      parts.AddPeriod(period);
    } else {
      other_labels.push_back(label);
    }
  }
  if (is_per_key && !has_known_rows_) {
    AddConditionColumns(parts, other_labels);
    for (Label& label : other_labels) {
      if (label.is_whole_column)
        label.result_count = static_cast<double>(options_.count_results(leaf_.leaf, label.expression));
    }
  }
  parts.part_count *= CountParts(other_labels);
}

void JoinedCalendar::AddParts(DateParts& parts, bool is_per_key, bool is_equated) const {
  // Few thresholds bound periods. Few equal days, such as holidays, divide only their own periods.
  const auto add_thresholds = [&](double distance) {
    if (!is_equated) parts.AddPeriod(distance);
  };
  std::optional<std::set<double>> days;
  if (day_ && (has_known_rows_ || tested_columns_.size() == 1)) {
    if (const ExpressionPtr period = FindEquivalentPeriod(leaf_, day_);
        period && bucket_width_ == kMinDaysPerBucket)
      return add_thresholds(MeasureBucket(period));
    days = ListPossibleDays(leaf_, day_, options_);
    if (days && parts.PermitsSingleDays(*days, is_per_key))
      return add_thresholds(EstimateDayDistance(static_cast<double>(days->size())));
  }
  const double day_count = CountUnfilteredDays();
  if (days || day_count > kFewValuesBound) return AddLabelParts(parts, is_per_key);
  add_thresholds(EstimateDayDistance(day_count));
  if (!is_per_key || has_known_rows_ || !day_ || tested_columns_.size() > 1) return;
  // The few unknown days can be consecutive.
  if (CountParts(labels_) > kMaxCloseDaysPerKey + 1) parts.part_count *= kAssumedDayCount;
}

}  // namespace tercet::lineage
