// A distinct count gives each entity the weight 1, and another count gives it its number of rows. Their
// difference is a total over the entities with several rows, which no cell of rows (cells.h) describes.
//
//   Aggregate(g; count(*), count(DISTINCT key))   is joined by g with
//   Aggregate(g; count(*) FILTER (a - b <> 0))
//     Aggregate(g, key; a: count(*), b: 1)
//
// Costs: one more grouping by the key, which the distinct count needs too.
#pragma once

#include <vector>

#include "compiler/lineage/summed_rows.h"

namespace tercet {

// Joins `plan`, whose first outputs are the `groups` of `rows`, with one row per group. Appends tests, of
// which one holds if a sum or difference of `counts`, which are Cells::counts, rests on one value of `key` or
// on one entity.
PlanPtr JoinEntityCounts(const PlanPtr& plan, const std::vector<ExpressionPtr>& groups,
                         const SummedRows& rows, const ExpressionPtr& key,
                         const std::vector<AggregateCall>& counts, PlanAnalyzer& analyzer, ColumnId& next_id,
                         std::vector<ExpressionPtr>& violations);

}  // namespace tercet
