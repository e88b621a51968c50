// The cleartext computation of one partition of a hybrid key index, by the organization that may see the
// keys.
#pragma once

#include <vector>

#include "mpc/clear_column.h"
#include "mpc/vectors/tile_routing.h"

namespace tercet {

// Each member is ready for ShareInput. A permutation lists the source row of each output row.
struct ClearIndex {
  ClearColumn sort;          // sorts the rows stably by key
  ClearColumn is_group_end;  // in sorted order: the row is the last one with its key
  ClearColumn compaction;    // of sorted rows: group ends first, keeping the order of both classes
  std::vector<std::vector<ClearColumn>> keys;  // the argument of ComputeClearIndex
};

// parts[p][c] is key column c of part p; the index covers the concatenated rows of the parts. A column has
// the same bit width in all parts. Keys compare as unsigned integers, the first column being the most
// significant. Thread-safe.
ClearIndex ComputeClearIndex(std::vector<std::vector<ClearColumn>> parts);

// RouteTiles for the groups of `index`. Part i of `layout` starts at its row first_rows[i].
TileRouting RouteIndexTiles(const ClearIndex& index, const std::vector<size_t>& first_rows,
                            const TileLayout& layout);

}  // namespace tercet
