// The sort that a window's calls are evaluated on. It opens what AddSort and AddPlacement open.
#pragma once

#include "secure/windows/sorted_frames.h"
#include "secure/windows/window_method.h"

namespace tercet {

struct SortedWindow {
  Block rows;
  SortedFrames frames;
  std::function<ValueId(ValueId)> unsort;  // returns a vector to the order before the sort
};

// Sorts `block` within `scope` by the SQL partition and the order of `window`, with invalid rows last.
SortedWindow SortWindow(SecureContext& context, const Block& block, const Window& window,
                        RowScope scope = RowScope::kPartition);

// Returns the rows of `value` to `shape`, that of the first block that DistributeForSort received.
ValueId UndoDistribution(ProgramBuilder& builder, ValueId value, Shape shape);

// Keeps the first request.row_limit rows per SQL partition in each partition of `block`, if that shrinks it.
Block KeepFirstRows(const WindowRequest& request, const Block& block);

}  // namespace tercet
