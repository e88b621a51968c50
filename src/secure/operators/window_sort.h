// The sort that a window's calls are evaluated on. It opens what AddSort and AddPlacement open.
#pragma once

#include "secure/operators/window_frames.h"

namespace tercet {

struct SortedWindow {
  Block rows;
  WindowFrames frames;
};

// Sorts `block` within `scope` by the SQL partition and the order of `window`, with invalid rows last.
SortedWindow SortWindow(SecureContext& context, const Block& block, const Window& window,
                        RowScope scope = RowScope::kPartition);

}  // namespace tercet
