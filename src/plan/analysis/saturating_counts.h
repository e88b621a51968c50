// Finds the counts of which a query only tells 0, 1 and "more" apart, as the single-row guard and
// `HAVING count(*) > 1` do (journal/saturating_counts.md).
#pragma once

#include <vector>

#include "plan/properties.h"

namespace tercet {

inline constexpr int kSaturatedCount = 2;

// The nonnegative integer columns in `root` that secret operators read, and in which a value of at least
// kSaturatedCount may be replaced by any smaller one of at least kSaturatedCount. That changes only other
// such columns: no row's existence, and none of `outputs`, which read the columns of `root`.
ColumnSet FindSaturatingColumns(PlanAnalyzer& analyzer, const PlanPtr& root,
                                const std::vector<ExpressionPtr>& outputs);

}  // namespace tercet
