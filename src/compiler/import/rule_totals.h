// The totals, beyond the calls' own, that a disclosure rule judges because the recipient can compute them.
//
//   sum(x + 1), count(*)          the total of x: a summand that is not plain counts with each of its terms
//   sum(x), sum(y)                those of lineage/divisions.h
//   sum(s), of s = sum(2 * x + y)  also those of the subtotals sum(x) and sum(y)
//   sum(f(x)), sum(g(y))          those of sum(x) and sum(y), unless both are products of columns
#pragma once

#include <optional>
#include <vector>

#include "compiler/lineage/divisions.h"

namespace tercet {

struct RuleTotals {
  PlanPtr input;  // also outputs the columns that the other fields read
  std::vector<Division> divisions;
  std::vector<Division> column_divisions;  // of the sums and differences of columns within functions
  std::vector<AggregateCall> term_sums;    // of the terms of each sum that is not plain
  // The counts, if the NULLs of stored columns divide them further than in `divisions`.
  std::optional<Division> null_counts;
};

// `input`, the input of `aggregate`, contains `scan`. Throws UserError, naming the cause, if it adds a known
// term that the aggregate cannot separate. The NULLs of `nullable_columns`, which are those
// of `scan`, divide the counts.
RuleTotals ListRuleTotals(const Aggregate& aggregate, const PlanPtr& input, const PlanPtr& scan,
                          ColumnId& next_id, const ColumnSet& nullable_columns = {});

}  // namespace tercet
