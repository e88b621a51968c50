// Window functions on sorted rows: prefix sums, shifts and scans. They open nothing.
#pragma once

#include "secure/windows/window_method.h"
#include "secure/windows/window_sort.h"

namespace tercet {

// The columns of the calls of `request`, for `rows` with `frames`. Throws UserError for an unsupported
// function.
Block EvaluateWindowCalls(const WindowRequest& request, const Block& rows, const WindowFrames& frames);

// Sorts all rows of `block`, which has the columns of request.input, and appends the columns of the calls.
Block SortAndEvaluateCalls(const WindowRequest& request, const Block& block);

// The signed offset, if `call` is LAG or LEAD. Throws UserError unless it is a constant.
std::optional<int64_t> FindShiftOffset(const AggregateCall& call);

// The argument of the NTILE `call`. Throws UserError unless it is a positive constant.
int64_t GetTileCount(const AggregateCall& call);
// The number of rows in tiles 1 to `tile` of a partition of `size` rows. All expressions are BIGINT.
ExpressionPtr BuildTileEnd(int64_t tile_count, const ExpressionPtr& tile, const ExpressionPtr& size);
// The tile of the row at `position`.
ExpressionPtr BuildTile(int64_t tile_count, const ExpressionPtr& position, const ExpressionPtr& size);

}  // namespace tercet
