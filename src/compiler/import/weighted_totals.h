// The pairs of totals of one aggregate that a disclosure rule compares, because a weight or function with one
// result for nearly all contributors makes one a multiple of the other:
//
//   sum(x * w) - c * sum(x)        rests on the contributors for which w is not c
//
// Only polynomials of private columns, and two totals with the same weights and functions, are not compared.
#pragma once

#include <vector>

#include "catalog/federation.h"
#include "plan/plan_rewriting.h"

namespace tercet {

struct TotalPair {
  // What a row adds to each total, as a DOUBLE that is not NULL.
  ExpressionPtr weighted_value;
  ExpressionPtr base_value;
  // Each is coalesce(condition, false). The answer has the base total of each combination of their results.
  std::vector<ExpressionPtr> predicates;
  // The rows that must have the common ratio. A few can share a ratio by chance, unless it is a known weight.
  uint64_t min_row_count = 1;
};

// `input` is the input of `aggregate`, contains `scan`, and outputs the operands of `definitions`.
// `unrounded_columns` is as in RuleTotals.
std::vector<TotalPair> ListTotalPairs(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
                                      const Substitution& definitions, const Substitution& unrounded_columns,
                                      const Federation& federation);

}  // namespace tercet
