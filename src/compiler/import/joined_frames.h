// Rewrites any aggregate over a RANGE frame with offsets as a GROUP BY over the join of each distinct frame
// with its rows. That takes time in proportion to the sum of the frames' sizes.
#pragma once

#include "compiler/import/range_frames.h"

namespace tercet::importer {

// Like BuildRangeWindow, but throws UserError only for a call that is no aggregate. `input` is uncorrelated.
Relation BuildJoinedRangeWindow(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                                const RangeBounds& bounds, const std::vector<SqlType>& call_types);

// Adds `results` of `window`, which are equal for peers, to the same rows in `input`. BuildJoinedRangeWindow
// copies its input, so applying one to the result of another would take exponential size.
Relation JoinPeerResults(PlanBuilder& builder, const PlanPtr& input, const Window& window,
                         const Relation& results);

}  // namespace tercet::importer
