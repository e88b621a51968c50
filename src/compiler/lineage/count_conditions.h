// Recognizes conditions that keep only the groups of one or two rows, however they are phrased.
#pragma once

#include "plan/plan.h"
#include "plan/public_database.h"

namespace tercet {

// The minimum and the maximum of this many rows are all of their values.
inline constexpr int kMaxExposedRowCount = 2;

// Whether `condition`, whose only column is the row count `count`, was found to hold for a count above
// kMaxExposedRowCount.
bool AdmitsLargeCount(const ExpressionPtr& condition, const PlanColumn& count, PublicDatabase& database);

}  // namespace tercet
