// Bounds the sum of a value's magnitudes over all rows. A sum of partial sums is then bounded by the rows of
// the table times the largest value, however many levels of aggregation lie between.
#pragma once

#include "plan/properties.h"

namespace tercet {

// A bound on the sum of |expression|, of an exact type, over the rows of `plan`. `is_cleartext` tells whether
// DuckDB evaluates `expression`.
BigInt ComputeMagnitudeSum(const PlanPtr& plan, const ExpressionPtr& expression, bool is_cleartext,
                           PlanAnalyzer& analyzer);

}  // namespace tercet
