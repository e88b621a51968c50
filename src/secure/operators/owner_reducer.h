// Reduces rows by a grouping that one owner knows, with permutations that it supplies instead of a sort.
//
// Each partition sums its rows per group and moves the sums into one padded subpartition per target
// partition. After an exchange, each target partition sums what it received. A sum costs one use of a
// permutation per input row, and three uses and one replication per row of a subpartition, in 6 rounds.
// Nothing is opened, and all shapes follow from public bounds (I2).
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "secure/operators/reducers.h"

namespace tercet {

// The shares of an OwnerGrouping, which defines the permutations.
struct SharedOwnerGrouping {
  struct Part {
    // As in Reducer.
    Condition GetAppliedCondition() const { return runs ? Condition() : is_valid; }
    Shape GetBlockShape() const { return runs ? runs->GetShape() : shape; }

    Shape shape;
    Condition is_valid;  // the other rows belong to no group
    // If set, the part has one row per run of the grouped block's rows.
    std::optional<Grouping> runs;
  };

  Grouping source;
  Grouping target;
  size_t subpartition_rows = 0;
  size_t first_received_row =
      0;         // of this source's subpartitions, among the input rows of a target partition
  Block groups;  // the target's rows, with the grouping columns
  std::vector<Part> parts;
};

// Reduces the blocks that `grouping` was shared for.
std::unique_ptr<Reducer> MakeOwnerReducer(const SecureContext& context, SharedOwnerGrouping grouping);

// The transpose of that reducer's Sum, at the same cost: copies each group's row of `group_value`, which is
// zero in the invalid rows of grouping.groups, to the group's rows in part `part`. Other rows get zero.
ValueId SpreadOwnerGroups(ProgramBuilder& builder, const SharedOwnerGrouping& grouping, ValueId group_value,
                          size_t part);

}  // namespace tercet
