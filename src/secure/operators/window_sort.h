// The sort that a window's calls are evaluated on. It opens what AddSort and AddPlacement open.
#pragma once

#include "secure/operators/window_frames.h"

namespace tercet {

struct SortedWindow {
  Block rows;
  WindowFrames frames;
};

// Sorts each partition of `block` by the SQL partition and the order of `window`, with invalid rows last.
SortedWindow SortWindow(SecureContext& context, const Block& block, const Window& window);

}  // namespace tercet
