// The totals that a recipient can compute from the sums of one group by adding and subtracting them.
//
//   sum(x), sum(x) FILTER (p)     the total of x where p holds, and where it does not
//   sum(x), sum(y)                those of x, y, x - y and x + y
//   sum(x), sum(y) FILTER (p)     those four where p holds, and that of x where it does not
#pragma once

#include <vector>

#include "compiler/lineage/summand.h"

namespace tercet {

// The sums and differences of n values number (3^n - 1) / 2.
inline constexpr size_t kMaxCombinedValueCount = 4;
// The limit for the counts of an entity (distinct_counts.h), whose differences are narrow integers.
inline constexpr size_t kMaxCountsWithDistinct = 5;

// The total of one amount. Each combination of the results of `predicates` is a *cell* with a total of its
// own.
struct Division {
  std::vector<ExpressionPtr> predicates;  // each is coalesce(condition, false)
  ExpressionPtr is_summed;                // the rows that the conditions of the sums admit
  ExpressionPtr is_nonzero;               // TRUE for a count
  ExpressionPtr amount;                   // null for a count
  size_t value_count = 0;                 // that `amount` combines

  // The rows that add to the total.
  ExpressionPtr MakeContribution() const;
};

// Holds exactly if all `conditions` do. One that can fail is evaluated only where the earlier ones hold.
ExpressionPtr CombineConditions(const std::vector<ExpressionPtr>& conditions);

// The distinct values of `summands`.
std::vector<ExpressionPtr> ListValues(const std::vector<Summand>& summands);

// One division for the counts among `summands`, and one for each sum or difference of their values. Of more
// than `max_combined_count` values, it combines only two at a time.
std::vector<Division> ListDivisions(const std::vector<Summand>& summands,
                                    size_t max_combined_count = kMaxCombinedValueCount);

}  // namespace tercet
