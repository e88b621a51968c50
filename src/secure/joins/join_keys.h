// The keys by which a join sorts both of its sides.
//
// Owners list the rows of a copartitioned input in the order of its partition key. If that key is wide and
// repeats, only one row of each run is sorted by it, and every row gets the key's number within its partition
// instead. It opens only what one sort and its placements open.
#pragma once

#include <limits>

#include "secure/joins/join_method.h"

namespace tercet {

// Holds in the rows whose key has no NULL that prevents a match. The key columns have the next lower
// ColumnIds.
inline constexpr ColumnId kHasKeyColumn = std::numeric_limits<ColumnId>::max() - 1;

struct JoinKeys {
  // The probe and the build blocks, with kHasKeyColumn and `columns`.
  std::array<std::vector<Block>, 2> sides;
  // Rows in one `scope` agree on them exactly if they agree on request.equalities.
  std::vector<ColumnId> columns;
};

JoinKeys AppendJoinKeys(const JoinRequest& request, RowScope scope);

// The valid rows of a block of JoinKeys that can have a match.
Condition TestCanMatch(const SecureContext& context, const Block& block);

}  // namespace tercet
