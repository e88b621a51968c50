// The days that the bounds and the conditions of a date column admit.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "compiler/lineage/calendar_days.h"
#include "compiler/lineage/filtered_leaf.h"

namespace tercet::lineage {

// The day numbers of `time` on `leaf.rows`. If the rows are unknown, they are all days that pass the bounds
// and the conditions of a DATE column. std::nullopt if over kFewValuesBound days are possible.
std::optional<std::set<double>> ListPossibleDays(const FilteredLeaf& leaf, const ExpressionPtr& time,
                                                 const LineageOptions& options);

// If the conditions of `leaf` leave its DATE column `day` one value per week, month or longer period, as
// `day = last_day(day)` does: that period as a function of `day`. Otherwise null.
ExpressionPtr FindEquivalentPeriod(const FilteredLeaf& leaf, const ExpressionPtr& day);

// The days per result of `function`, a bucket of one DATE column.
double MeasureBucket(const ExpressionPtr& function);

// The days of the shortest bucket of `day` that a condition of `leaf` equates with a constant.
double MeasureSelectedPeriod(const FilteredLeaf& leaf, const ExpressionPtr& day);

// Evaluates `groups` on each day that the column `day` of `leaf` can have. std::nullopt if one of them reads
// another column, or if the days are too many.
std::optional<DaysByLabels> GroupPossibleDays(const FilteredLeaf& leaf, const ExpressionPtr& day,
                                              std::vector<ExpressionPtr> groups,
                                              const LineageOptions& options);

}  // namespace tercet::lineage
