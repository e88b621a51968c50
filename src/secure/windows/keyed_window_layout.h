// The blocks of a window whose partitions include the key of its input's index.
#pragma once

#include <vector>

#include "secure/windows/window_method.h"

namespace tercet {

// The blocks that agree on the partitions that are constant per block.
struct BlockClass {
  std::vector<Block> blocks;
  // The blocks lie in one space, and their constants put them in the window's order without a tie.
  bool is_ordered = false;
};

struct KeyedWindowLayout {
  explicit KeyedWindowLayout(const WindowRequest& request);

  std::vector<ColumnId> secret_columns;  // the partitions outside the key that vary within a block
  std::vector<BlockClass> classes;
};

}  // namespace tercet
