// A releasable scan whose rows a join matches with the exact values of a hidden date, and what is public
// about the labels that the groups of an aggregate read from it.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "compiler/lineage/calendar_days.h"
#include "compiler/lineage/filtered_leaf.h"
#include "compiler/lineage/join_links.h"

namespace tercet::lineage {

// How groups divide a date: into periods such as months, and each period into parts such as weekdays.
struct DateParts {
  double period = kMinDaysPerBucket * kFewValuesBound;  // the shortest, in days
  double part_count = 1;

  void AddPeriod(double day_count) { period = std::min(period, std::max(day_count, kMinDaysPerBucket)); }
  // Returns whether `days` are few enough for a group each. Otherwise adds them as one period.
  bool PermitsSingleDays(const std::set<double>& days, bool is_per_key);
  bool AreNarrow() const { return part_count * kMinDaysPerBucket > period; }
};

class JoinedCalendar {
 public:
  // `graph` and `options` must outlive the object. `leaf` has derived columns.
  JoinedCalendar(FilteredLeaf leaf, const SourceGraph& graph, const JoinLinks& links,
                 const LineageOptions& options);

  // `group`, which has at most `result_count` results, reads the calendar's `column`. With `is_whole_column`,
  // it has one result per value, and those can be consecutive.
  void AddLabel(const ExpressionPtr& group, double result_count, const Origin& column, bool is_whole_column);
  bool CanEvaluate(const ExpressionPtr& group) const { return has_known_rows_ && leaf_.CanEvaluate(group); }
  // HasCloseNarrowGroups, of the labels and of `date_functions`, which the calendar can evaluate.
  // std::nullopt if the rows are unknown.
  std::optional<bool> EvaluateGroups(const std::vector<ExpressionPtr>& date_functions, bool is_per_key) const;
  // The same of `groups` beside a key, if they read only the joined day and the conditions leave few days.
  std::optional<bool> EvaluateDayFunctions(const std::vector<ExpressionPtr>& groups) const;
  // Adds how the labels can divide the hidden date. With `is_equated`, that date equals the calendar's day.
  void AddParts(DateParts& parts, bool is_per_key, bool is_equated) const;

 private:
  struct Label {
    ExpressionPtr group;
    double result_count = 1;
    Origin column;
    bool is_whole_column = false;
    ExpressionPtr expression;  // over the leaf: `group` if it can be evaluated, or else `column`
  };

  // Sets `day_` to the operand of `test` that has the most values and counts in days.
  void FindDayOperand(const ExpressionPtr& test, std::set<ExpressionPtr>& visited);
  size_t CountValues(const ExpressionPtr& expression) const;
  std::optional<DaysByLabels> GroupDays(std::vector<ExpressionPtr> expressions) const;
  // In days; 0 unless `label` is a period.
  double FindPeriod(const ExpressionPtr& label, const Origin& column) const;
  // A bound on the days that the join can tell apart, without the conditions.
  double CountUnfilteredDays() const;
  // The usual distance from one of `day_count` days to the next.
  double EstimateDayDistance(double day_count) const;
  // Beside a key, the conditions of unknown rows can select one period of which the labels name each day.
  // Adds their columns to `parts` or to `labels`.
  void AddConditionColumns(DateParts& parts, std::vector<Label>& labels) const;
  // Adds each label that is known to be a period as one, and the other labels as parts.
  void AddLabelParts(DateParts& parts, bool is_per_key) const;
  double CountParts(const std::vector<Label>& labels) const;

  FilteredLeaf leaf_;
  const SourceGraph& graph_;
  const LineageOptions& options_;
  bool has_known_rows_ = false;
  std::set<Origin> tested_columns_;          // against a time
  bool is_joined_by_parts_ = true;           // such as year, month and day
  double bucket_width_ = kMinDaysPerBucket;  // of the hidden date, in the unit of `day_`
  ExpressionPtr day_;                        // over the leaf; null if no test has such an operand
  std::vector<Label> labels_;
};

}  // namespace tercet::lineage
