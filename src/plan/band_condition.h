// Recognizes the joins that secure/joins/band_join.cc evaluates without forming pairs.
#pragma once

#include "plan/properties.h"
#include "plan/sweep_condition.h"

namespace tercet {

// The most combinations of the build columns that a band join tells apart. Each has its own running sums.
inline constexpr uint64_t kMaxBandClasses = 48;

struct BandCondition {
  SweepCondition sweep;  // an interval with two ends
  std::vector<ExpressionPtr> residuals;
  // Of the build side, with few values: those that residuals or later operators read.
  ColumnSet class_columns;
};

// Parses the Join `node`, with its left input as the probe side. It must be a semi, anti or mark join, or
// have Join::summed_matches. Where either side can supply the interval's ends, `interval_side` does.
std::optional<BandCondition> ParseBandCondition(const PlanPtr& node, PlanAnalyzer& analyzer,
                                                size_t interval_side = 1);

}  // namespace tercet
