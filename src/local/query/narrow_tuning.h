// Makes the narrow aggregation of a shared scan cheaper per input row (journal/shared_scans.md).
//
//   Aggregate(k, d <= 90, k <> 'x', d > 90; sum(v), sum(CASE WHEN d > 90 THEN v ELSE 0 END))
//   becomes Project(the same outputs)(Aggregate(k, d <= 90; sum(v)))
//
// Groups and conditional sums that the other outputs determine are computed once per group. Comparisons that
// the binder widened to TIMESTAMP or to a 128-bit DECIMAL are evaluated in their operands' own types.
#pragma once

#include "plan/plan.h"

namespace tercet {

// A plan with the columns and the input of the Aggregate `narrow`. It either gives the same rows, or fails
// because a DECIMAL exceeds 18 digits; the caller must then evaluate `narrow` itself.
PlanPtr TuneNarrowPlan(const PlanPtr& narrow);

}  // namespace tercet
