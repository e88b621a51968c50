// Reduces rows by a grouping that one owner knows, with permutations that it supplies instead of a sort.
//
// Each partition sums its rows per group and moves the sums into one padded cell per target partition. After
// an exchange, each target partition sums what it received. A sum costs one use of a permutation per input
// row, and three uses and one replication per row of a cell, in 6 rounds. Nothing is opened, and all shapes
// follow from public bounds (I2).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "secure/operators/reducers.h"

namespace tercet {

// The shares of an OwnerGrouping, which defines the permutations.
struct SharedOwnerGrouping {
  Grouping source;
  Grouping target;
  size_t cell_rows = 0;
  size_t first_received_row = 0;  // of this source's cells, among the input rows of a target partition
  Block groups;                   // the target's rows, with the grouping columns
  std::vector<Block> parts;       // without columns; their invalid rows belong to no group
};

// Shares the grouping of `blocks` by `columns`, with one part per block, if one owner knows it and it has at
// most `max_group_rows` padded groups.
using OwnerGroupingSource = std::function<std::optional<SharedOwnerGrouping>(
    const std::vector<Block>& blocks, const std::vector<ColumnId>& columns, size_t max_group_rows)>;

// Reduces the blocks that `grouping` was shared for.
std::unique_ptr<Reducer> MakeOwnerReducer(const SecureContext& context, SharedOwnerGrouping grouping);

// The transpose of that reducer's Sum, at the same cost: copies each group's row of `group_value`, which is
// zero in the invalid rows of grouping.groups, to the group's rows in part `part`. Other rows get zero.
ValueId SpreadOwnerGroups(ProgramBuilder& builder, const SharedOwnerGrouping& grouping, ValueId group_value,
                          size_t part);

}  // namespace tercet
