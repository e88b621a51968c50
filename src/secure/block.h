// Blocks of secret rows, and the ways to move all columns of a block together. Nothing here opens a value.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "plan/plan.h"
#include "secure/secret_value.h"

namespace tercet {

// Rows of one shape. A table is a union of blocks, so a column that is constant in a block, such as the
// owner column or a pivoted column, costs nothing and lets the compiler discard blocks.
struct Block {
  Shape shape;
  Condition is_valid;
  std::map<ColumnId, SecretValue> columns;
  // Blocks of one table with equal `space` have corresponding rows, if the table has a key index.
  size_t space = 0;
};

// One invalid row.
Block MakeEmptyBlock(const std::vector<PlanColumn>& columns);
// A public vector, in every partition of `shape`.
SecretValue MakePublicValue(ProgramBuilder& builder, Shape shape, const SqlType& type,
                            const std::vector<SqlValue>& values);
// An exact value in arithmetic form that is never NULL.
SecretValue MakeArithmeticValue(ValueId arithmetic, const SqlType& type, const Range& range);
// The unsigned integer in the planes of the Boolean `bits`.
SecretValue MakeUnsignedValue(const ProgramBuilder& builder, ValueId bits);

// Orders constants by representation, so that NaN equals itself and 0.0 differs from -0.0.
SqlValue GetComparableConstant(const SecretValue& value);

size_t CountRows(const std::vector<Block>& blocks);
bool HasOneSpace(const std::vector<Block>& blocks);
// True if `column` is a constant in each of `blocks`, not necessarily the same.
bool IsConstantPerBlock(const std::vector<Block>& blocks, ColumnId column);
ValueBounds UniteColumnBounds(const std::vector<Block>& blocks, ColumnId column);
// The computing party that knows `columns` in all `blocks`, apart from their constants.
std::optional<int> FindPartyKnowingColumns(const ProgramBuilder& builder, const std::vector<Block>& blocks,
                                           const std::vector<ColumnId>& columns);
// The indexes of `blocks`, grouped by the values of `columns`, which are constant per block.
std::vector<std::vector<size_t>> GroupByConstants(const std::vector<Block>& blocks,
                                                  const std::vector<ColumnId>& columns);
// The values of a column with a domain, NULL included if it is possible.
std::vector<SqlValue> ListPossibleValues(const ValueBounds& bounds);

// Computes one vector from one vector of each of several blocks, in the same way for both kinds of shares.
using RowMap = std::function<ValueId(const std::vector<ValueId>&)>;

// Applies `map`, each of whose output rows is a copy of an input row, to the validity and to all columns.
Block MapRows(ProgramBuilder& builder, const std::vector<Block>& blocks, Shape shape, const RowMap& map);
// Like MapRows, for a `map` whose output rows are sums of input rows of which at most one is valid. It
// zeroes the invalid rows first. With `is_exact`, the map has no output rows other than such sums.
Block SumExclusiveRows(ProgramBuilder& builder, const std::vector<Block>& blocks, Shape shape,
                       const RowMap& map, bool is_exact);
// `block` without the arithmetic forms of its columns.
Block KeepBooleanForms(ProgramBuilder& builder, Block block);
// The columns of two blocks of one shape, valid where both are.
Block PairBlocks(Block probe, const Block& build);

// The rows of `block` that `segment` selects; its `source` is ignored.
Block SelectRows(ProgramBuilder& builder, const Block& block, RowSegment segment);
Block PermuteRows(ProgramBuilder& builder, const Block& block, ValueId permutation);
// All rows in one partition.
Block CollectRows(ProgramBuilder& builder, const Block& block);
// `block` with invalid rows appended to each partition, up to `row_count` rows.
Block PadRows(ProgramBuilder& builder, const Block& block, size_t row_count);
// Deals the rows of `block`, and invalid rows as needed, evenly to `partition_count` partitions.
Block RepartitionRows(ProgramBuilder& builder, const Block& block, size_t partition_count);
// All rows in each of `partition_count` partitions.
Block BroadcastRows(ProgramBuilder& builder, const Block& block, size_t partition_count);
// One block with the rows of `blocks`, which is not empty. Blocks that differ in their partition counts are
// collected in one partition if they have few rows, and otherwise repartitioned.
Block ConcatenateBlocks(ProgramBuilder& builder, std::vector<Block> blocks);
// The shape of the result of ConcatenateBlocks.
Shape GetConcatenatedShape(const std::vector<Block>& blocks);

}  // namespace tercet
