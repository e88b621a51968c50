// The cleartext permutations that bring the rows of each group together and move one row per group into
// padded cells, of which a seeded hash of the group's key selects one.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "mpc/kernels/permutation.h"

namespace tercet {

struct RoutingCells {
  uint64_t seed = 0;
  size_t cell_count = 1;
  size_t cell_rows = 0;
  // The last row of each cell belongs to no group, and the input rows are followed by one separator per cell.
  bool has_separators = false;

  size_t CountSeparators() const { return has_separators ? cell_count : 0; }
  size_t CountOutputRows() const { return cell_count * cell_rows; }
};

struct GroupRouting {
  // Of the input rows and the separators. Each separator follows the groups of its cell, and the rows without
  // a group come last.
  Permutation sort;
  std::vector<uint8_t> is_group_end;  // in sorted order: the next row does not belong to the same group
  // Of the sorted rows, padded to at least CountOutputRows(). It moves each group's last row to the next free
  // row of the group's cell, and each separator to its cell's last row.
  Permutation compaction;
  std::vector<std::vector<uint32_t>> cells;  // one input row of each group, in the order of the cell's rows
  bool has_overflow = false;                 // a cell was too small; its other groups count as no group
};

// `keys` has one entry per input row. Rows with equal keys form a group, and an empty key stands for no
// group. Thread-safe.
GroupRouting RouteGroups(const std::vector<std::string_view>& keys, const RoutingCells& cells);

}  // namespace tercet
