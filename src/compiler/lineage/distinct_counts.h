// A distinct count gives each entity the weight 1, and another count gives it its number of rows. Their
// difference is a total over the entities with several rows, which no cell of rows (cells.h) describes.
//
//   Aggregate(g; count(*), count(DISTINCT key))   is joined by g with
//   Aggregate(g; count(*) FILTER (a - b <> 0))
//     Aggregate(g, key; a: count(*), b: 1)
//
// The sums and differences triple with each count. Among many, the distinct count is taken as a count of rows
// minus the entities' repeated rows. If the entities with one row alone pass CellCounter::TestCountCells, a
// combination counts two of them, or is a multiple of the repeated rows, which need two entities or none.
//
// Costs: one more grouping by the key, which the distinct count needs too.
#pragma once

#include <vector>

#include "compiler/lineage/cells.h"

namespace tercet {

// Joins `plan`, whose first outputs are the `groups` of `rows`, with one row per group. Appends tests, of
// which one holds if a sum or difference of `cells.counts` and the summed flags can rest on one value of
// `key` or on one entity.
PlanPtr JoinEntityCounts(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups,
                         const SummedRows& rows, const ExpressionPtr& key, const Cells& cells,
                         PlanAnalyzer& analyzer, ColumnId& next_id, std::vector<ExpressionPtr>& violations);

}  // namespace tercet
