// Measures how the labels of a calendar divide its days.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "plan/value_bounds.h"

namespace tercet::lineage {

// The values that a date with many values is assumed to have.
inline constexpr double kAssumedDayCount = 4096;
inline constexpr double kMinDaysPerBucket = 4;
inline constexpr double kDaysPerWeek = 7;
inline constexpr double kMaxDaysPerMonth = 31;
// Beside a key, one close pair of days is a comparison with the previous day.
inline constexpr size_t kMaxCloseDaysPerKey = 1;

// The day numbers of each combination of labels.
using DaysByLabels = std::map<SqlRow, std::set<double>>;

// The days since 1970 of the non-NULL `value` of a temporal `type`. An integer is its own day number.
double GetDayNumber(const SqlValue& value, const SqlType& type);

// The number of `days` that the next one follows at less than `min_distance`.
size_t CountCloseDays(const std::set<double>& days, double min_distance = kMinDaysPerBucket);

// Whether `bounds` list all values of a DATE or an integer, and those are a bucket apart.
bool HasSpacedValues(const ValueBounds& bounds, const SqlType& type);

// The last value of each of `rows` is a day of `day_type`, and the others are its labels.
DaysByLabels GroupDaysByLabels(const std::vector<SqlRow>& rows, const SqlType& day_type);

// Whether those of `groups` that have fewer than kMinDaysPerBucket days lie close together: over
// kFewValuesBound of them at less than `bucket_width`, or with `is_per_key` more than one pair.
bool HasCloseNarrowGroups(const DaysByLabels& groups, bool is_per_key,
                          double bucket_width = kMinDaysPerBucket);

// The mean number of days from one change of the labels to the next; 0 if they change on most rows, or if a
// day has several.
double MeasurePeriod(const DaysByLabels& groups);

// The days per week, month, quarter or year if a label with `bounds` has as many values, `value_count`, as a
// number or a name of that period has within `day_count` days. Otherwise 0.
double InferPeriod(const SqlType& type, const ValueBounds& bounds, double value_count, double day_count);

}  // namespace tercet::lineage
