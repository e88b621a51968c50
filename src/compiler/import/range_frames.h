// Rewrites aggregates over RANGE frames with offsets as differences of running sums, in O(n log n).
//
// Each row is joined with one probe row for each bound of its frame. One window sorts the rows and the probes
// together and computes running sums. A second one copies the sums from the probes to their rows.
//
// An extreme has no inverse. For it the key is divided into buckets as wide as the frame, so that a frame is
// a suffix of one bucket and a prefix of the next (van Herk, "A Fast Algorithm for Local Minimum and Maximum
// Filters on Rectangular and Octagonal Kernels", 1992). A third window computes the running extremes within
// each bucket.
#pragma once

#include <vector>

#include "compiler/import/plan_builder.h"

namespace tercet::importer {

// The first and last value of the ORDER BY key in a row's frame, in the key's type. Null is UNBOUNDED.
struct RangeBounds {
  ExpressionPtr start;
  ExpressionPtr end;
};

// Evaluates the calls of `window`, which has one sort key, over `bounds` instead of their own frames. The
// plan of the result has the rows and columns of `input`; its Relation::columns are the calls' results, of
// `call_types`. Throws UserError for a call other than count, an extreme,
// or sum or avg of integers or decimals.
Relation BuildRangeWindow(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                          const RangeBounds& bounds, const std::vector<SqlType>& call_types);

using RangeWindowBuilder = decltype(BuildRangeWindow);

// Likewise for calls whose common frame counts peer groups: a RANGE frame over dense_rank().
Relation BuildGroupsWindow(PlanBuilder& builder, const PlanPtr& input, Window window,
                           const std::vector<SqlType>& call_types, RangeWindowBuilder& build_range_window);

}  // namespace tercet::importer
