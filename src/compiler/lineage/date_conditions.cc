#include "compiler/lineage/date_conditions.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet::lineage {
namespace {

// A row for each value that the bounds and the conditions of `day` admit. Null if they are too many, or if
// `day` is no DATE column.
PlanPtr EnumerateDays(const FilteredLeaf& leaf, const ExpressionPtr& day, const LineageOptions& options) {
  if (!IsColumn(day) || day->type.kind != TypeKind::kDate) return nullptr;
  const ValueBounds bounds = options.get_bounds(leaf.rows, day);
  Values days;
  if (bounds.domain) {
    for (const SqlValue& value : *bounds.domain) days.rows.push_back({value});
  } else if (bounds.range.maximum - bounds.range.minimum < kAssumedDayCount) {
    for (BigInt value = bounds.range.minimum; value <= bounds.range.maximum; ++value)
      days.rows.push_back({value});
  } else {
    return nullptr;
  }
  return MakeFilter(MakeNode(std::move(days), {}, {{day->column, day->type}}),
                    MakeConjunction(leaf.ListConditions(day->column)));
}

// The resolution of `expression`, which reads one DATE column and may shift it, but not scale it.
Resolution TraceResolution(const ExpressionPtr& expression) {
  if (IsColumn(expression)) return Resolution(expression->type);
  Resolution resolution;
  for (size_t index = 0; index < expression->arguments.size(); ++index) {
    const Resolution argument = TraceResolution(expression->arguments[index]);
    if (argument.IsExact() && !IsTemporal(expression->arguments[index]->type))
      return Resolution(kVarcharType);
    resolution.Merge(argument.ApplyCall(expression, index, {}, ComparedOperand::kOther));
  }
  return resolution;
}

}  // namespace

std::optional<std::set<double>> ListPossibleDays(const FilteredLeaf& leaf, const ExpressionPtr& time,
                                                 const LineageOptions& options) {
  const std::vector<SqlRow>* rows = options.evaluate_plan(SelectDistinctValues(leaf.rows, {time}));
  if (rows == nullptr) {
    if (const PlanPtr days = EnumerateDays(leaf, time, options)) rows = options.evaluate_plan(days);
  }
  if (rows == nullptr || rows->size() > kFewValuesBound) return std::nullopt;
  std::set<double> days;
  for (const SqlRow& row : *rows) {
    if (!IsNull(row[0])) days.insert(GetDayNumber(row[0], time->type));
  }
  return days;
}

ExpressionPtr FindEquivalentPeriod(const FilteredLeaf& leaf, const ExpressionPtr& day) {
  if (!IsColumn(day) || day->type.kind != TypeKind::kDate) return nullptr;
  const auto is_day = [](const ExpressionPtr& operand) {
    return IsColumn(operand) || (operand->kind == ExpressionKind::kCast && IsTemporal(operand->type) &&
                                 IsColumn(operand->arguments[0]));
  };
  const auto is_shifted_day = [&](const ExpressionPtr& operand) {
    return is_day(operand) ||
           (operand->type == day->type && IsCallOf(operand, {Function::kAdd, Function::kSubtract}) &&
            IsColumn(operand->arguments.front()) && GetColumns(operand->arguments.back()).empty());
  };
  for (const ExpressionPtr& condition : leaf.ListConditions(day->column)) {
    if (!IsCallOf(condition, {Function::kEqual})) continue;
    for (size_t index = 0; index < 2; ++index) {
      const ExpressionPtr& function = condition->arguments[index];
      const ExpressionPtr& other = condition->arguments[1 - index];
      const Resolution resolution = TraceResolution(function);
      if (resolution.IsExact() || GetColumns(function).empty()) continue;
      if (is_day(other) && resolution.CountResidues() == 1 &&
          resolution.GetSplitAllowance() < kFewValuesBound)
        return function;
      const auto operand = std::ranges::find_if(function->arguments, is_shifted_day);
      if (!GetColumns(other).empty() || operand == function->arguments.end()) continue;
      if (resolution.CountResidues() == kMaxDaysPerMonth)
        return MakeFunction(Function::kLastDay, {*operand}, day->type);
      if (resolution.CountResidues() == kDaysPerWeek)
        return MakeFunction(Function::kYearWeek, {*operand}, kBigintType);
    }
  }
  return nullptr;
}

double MeasureBucket(const ExpressionPtr& function) {
  return TraceResolution(function).GetSplitAllowance() * kMinDaysPerBucket;
}

double MeasureSelectedPeriod(const FilteredLeaf& leaf, const ExpressionPtr& day) {
  double period = kAssumedDayCount;
  if (!IsColumn(day) || day->type.kind != TypeKind::kDate) return period;
  for (const ExpressionPtr& condition : leaf.ListConditions(day->column)) {
    for (size_t index = 0; IsCallOf(condition, {Function::kEqual}) && index < 2; ++index) {
      if (GetColumns(condition->arguments[1 - index]).empty())
        period = std::min(period, MeasureBucket(condition->arguments[index]));
    }
  }
  return period;
}

std::optional<DaysByLabels> GroupPossibleDays(const FilteredLeaf& leaf, const ExpressionPtr& day,
                                              std::vector<ExpressionPtr> groups,
                                              const LineageOptions& options) {
  for (ExpressionPtr& group : groups) {
    if (!leaf.CanEvaluate(group)) return std::nullopt;
    group = Substitute(group, leaf.definitions);
    if (!ReadsOnly(group, {day->column})) return std::nullopt;
  }
  const PlanPtr days = EnumerateDays(leaf, day, options);
  groups.push_back(day);
  const std::vector<SqlRow>* rows =
      days ? options.evaluate_plan(SelectDistinctValues(days, std::move(groups))) : nullptr;
  if (rows == nullptr) return std::nullopt;
  return GroupDaysByLabels(*rows, day->type);
}

}  // namespace tercet::lineage
