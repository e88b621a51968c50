// Operations that read the partitions of a value, in order, as one sequence of rows. They open nothing, and
// no task holds more than the rows of one partition, or the square of the partition count.
#pragma once

#include <cstdint>

#include "mpc/program_builder.h"

namespace tercet {

// What an ordered operation applies to.
enum class RowScope {
  kPartition,  // each partition by itself
  kTable,      // the concatenation of all partitions
};

// Row i of the result is row i + offset of `value` within `scope`, or zero if there is no such row.
ValueId ShiftRows(ProgramBuilder& builder, ValueId value, int64_t offset, RowScope scope);
// Inclusive prefix sum (arithmetic) or prefix XOR (Boolean) within `scope`.
ValueId SumPrefixes(ProgramBuilder& builder, ValueId value, RowScope scope);
// The sum of the arithmetic `value` within `scope`: one row per partition, or one in all.
ValueId SumRows(ProgramBuilder& builder, ValueId value, RowScope scope);
// Copies a result of SumRows to the rows of its `scope` in `shape`.
ValueId RepeatSum(ProgramBuilder& builder, ValueId sum, Shape shape, RowScope scope);

// `value` and the one-plane `is_transparent` have one row per partition. Each partition gets the sum of
// `value` over its neighbors in `direction` (-1 or 1), up to and including the first that is not transparent.
// Takes log2(partition_count) rounds.
ValueId SumNeighborPartitions(ProgramBuilder& builder, ValueId value, ValueId is_transparent, int direction);

}  // namespace tercet
