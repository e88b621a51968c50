// A *flag* is a summed column with few values. Counts give all rows of a cell one weight, so a sum or
// difference of flags that is constant in each cell, but for one entity, can be cancelled down to that
// entity:
//
//   count(*) - count_if(stage = 2) - count_if(stage = 3) - sum(is_stage1)
//
// A total is harmless if one cell has several entities that deviate from each constant, or if no cell has
// just one. Without conditions the group is the only cell. Otherwise the aggregate is joined by g with
//
//   Aggregate(g)
//     Aggregate(g, conditions of the flags)
//       Aggregate(g, conditions of the flags, conditions of the counts; the deviating entities)
//
// Costs: per total and constant, the calls of one cell (cell_counter.h).
#pragma once

#include <set>
#include <vector>

#include "compiler/lineage/plain_forms.h"
#include "compiler/lineage/summand.h"

namespace tercet {

struct FlagTotals {
  // Per sum or difference of flags, the rows in which it is not 0, then those for each other constant.
  std::vector<std::vector<ExpressionPtr>> deviations;
  std::set<size_t> single_flag_indexes;  // among `deviations`
  std::vector<AggregateCall> sums;       // of each flag, without a factor
  std::vector<ExpressionPtr> sum_predicates;
  std::vector<ExpressionPtr> count_predicates;
  bool has_unconditional_count = false;

  bool HasPredicates() const { return !sum_predicates.empty() || !count_predicates.empty(); }
};

// `summands` and `counts`, which are Cells::counts, are those of one aggregate of `rows`.
FlagTotals ListFlagTotals(std::vector<Summand> summands, const std::vector<AggregateCall>& counts,
                          const SummedRows& rows, const PlainFormChecker& checker, PlanAnalyzer& analyzer);

// Joins `plan`, whose first outputs are the `groups` of `rows`, with one row per group. Appends a test that
// holds unless all `totals` are harmless.
PlanPtr JoinFlagTests(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups, const SummedRows& rows,
                      const HiddenSource& source, const FlagTotals& totals, PlanAnalyzer& analyzer,
                      ColumnId& next_id, std::vector<ExpressionPtr>& violations);

}  // namespace tercet
