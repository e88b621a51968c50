// The allow-list of a guarded aggregate's calls: counts, and sums and averages of plain summands (summand.h).
//
// Their conditions divide a group into *cells*. Whatever the recipient computes from the calls is a function
// of the cells' totals (divisions.h), so no cell may rest on one row or one customer:
//
//   sum(x), sum(x) FILTER (p)      all rows;  p;  NOT p;  x <> 0 AND p;  x <> 0 AND NOT p
//   count(*), avg(x)               all rows;  x IS NOT NULL;  x IS NULL;  x <> 0
#pragma once

#include <vector>

#include "compiler/lineage/divisions.h"
#include "compiler/lineage/summed_flags.h"
#include "compiler/lineage/summed_rows.h"

namespace tercet {

struct Cells {
  std::vector<ExpressionPtr> predicates;  // one per cell
  bool has_conditions = false;            // of the calls
  ColumnSet undeclared_keys;              // as from PlainFormChecker
  bool has_variance = false;              // which determines two values, so that a cell needs three rows
  // Further cells, if several conditions divide the counts. Bit i of an index is the result of condition i.
  std::vector<ExpressionPtr> count_cells;
  // The distinct counts and row counts that the calls show, and the keys of distinct_counts.h among them.
  std::vector<AggregateCall> counts;
  std::vector<ExpressionPtr> distinct_keys;
  // Whether those counts are too many to test each of their sums and differences. One of them is distinct,
  // and `flags` is empty.
  bool has_many_counts = false;
  FlagTotals flags;  // among `predicates` unless they have predicates of their own
};

// Appends the predicate of each cell that `cells` lack. Throws DetailError if they are too many.
void AppendCells(const std::vector<Division>& divisions, std::vector<ExpressionPtr>& cells);

// Also checks the groups, filters and joins. `rows` is the input of the Aggregate `plan`. The query tests its
// `unread_columns` for a minimum at most. Throws DetailError.
Cells ListCells(const PlanPtr& plan, const SummedRows& rows, const ColumnSet& unread_columns,
                PlanAnalyzer& analyzer, const std::string& recipient);

}  // namespace tercet
