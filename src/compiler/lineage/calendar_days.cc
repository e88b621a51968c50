#include "compiler/lineage/calendar_days.h"

#include <cmath>
#include <ranges>

#include "catalog/catalog.h"

namespace tercet::lineage {

double GetDayNumber(const SqlValue& value, const SqlType& type) {
  const double number = std::get<BigInt>(value).get_d();
  return IsTemporal(type) ? std::floor(number / static_cast<double>(GetUnitsPerDay(type))) : number;
}

size_t CountCloseDays(const std::set<double>& days, double min_distance) {
  size_t count = 0;
  for (auto day = days.begin(); day != days.end() && std::next(day) != days.end(); ++day) {
    if (*std::next(day) - *day < min_distance) ++count;
  }
  return count;
}

bool HasSpacedValues(const ValueBounds& bounds, const SqlType& type) {
  if (!bounds.domain || (type.kind != TypeKind::kDate && type.kind != TypeKind::kInteger)) return false;
  std::set<double> days;
  for (const SqlValue& value : *bounds.domain) days.insert(GetDayNumber(value, type));
  return CountCloseDays(days) <= kMaxCloseDaysPerKey;
}

DaysByLabels GroupDaysByLabels(const std::vector<SqlRow>& rows, const SqlType& day_type) {
  DaysByLabels groups;
  for (const SqlRow& row : rows) {
    if (!IsNull(row.back())) groups[{row.begin(), row.end() - 1}].insert(GetDayNumber(row.back(), day_type));
  }
  return groups;
}

bool HasCloseNarrowGroups(const DaysByLabels& groups, bool is_per_key, double bucket_width) {
  std::set<double> first_days;
  for (const std::set<double>& days : std::views::values(groups)) {
    if (static_cast<double>(days.size()) < kMinDaysPerBucket) first_days.insert(*days.begin());
  }
  return CountCloseDays(first_days, bucket_width) >= kFewValuesBound ||
         (is_per_key && CountCloseDays(first_days) > kMaxCloseDaysPerKey);
}

double MeasurePeriod(const DaysByLabels& groups) {
  std::map<double, const SqlRow*> labels_by_day;
  for (const auto& [labels, days] : groups) {
    for (const double day : days) {
      if (!labels_by_day.emplace(day, &labels).second) return 0;
    }
  }
  std::multiset<double> distances;
  double period_count = 1;
  for (auto day = labels_by_day.begin(); day != labels_by_day.end() && std::next(day) != labels_by_day.end();
       ++day) {
    distances.insert(std::next(day)->first - day->first);
    if (std::next(day)->second != day->second) ++period_count;
  }
  if (period_count == 1) return kAssumedDayCount;
  // The median ignores placeholders such as 9999-12-31, and the gaps of numbers such as 20261231.
  const double distance = *std::next(distances.begin(), (std::ssize(distances) - 1) / 2);
  const double period = distance * static_cast<double>(labels_by_day.size()) / period_count;
  return period < kMinDaysPerBucket ? 0 : period;
}

double InferPeriod(const SqlType& type, const ValueBounds& bounds, double value_count, double day_count) {
  constexpr double kDaysPerYear = 365.25;
  constexpr int kMaxDayOfYear = 366;
  constexpr size_t kYearLength = 4;
  constexpr double kMaxPartialPeriods = 2;  // the first, the last, or a placeholder
  // 31 years are as many as the days of a month.
  const bool can_contain_year = IsExactType(type)
                                    ? bounds.range.maximum > kMaxDayOfYear
                                    : bounds.max_length >= kYearLength && value_count != kDaysPerWeek;
  const bool can_be_day_number = !can_contain_year && (value_count <= kMaxDaysPerMonth + 1 ||
                                                       std::abs(value_count - kMaxDayOfYear) <= 1);
  struct Period {
    double day_count;
    double min_count_per_year;
    double max_count_per_year;
  };
  for (const Period& period : {Period{kDaysPerWeek, 52, 54}, Period{kDaysPerYear / 12, 12, 13},
                               Period{kDaysPerYear / 4, 4, 4}, Period{kDaysPerYear, 1, 1}}) {
    const double period_count = day_count / period.day_count;
    if ((value_count >= period.min_count_per_year && value_count <= period.max_count_per_year) ||
        (!can_be_day_number && value_count >= std::floor(period_count) &&
         value_count <= period_count + kMaxPartialPeriods))
      return period.day_count;
  }
  return 0;
}

}  // namespace tercet::lineage
