// The methods by which the rows of several blocks are reduced to one row per group. None opens a value.
#pragma once

#include <memory>
#include <vector>

#include "secure/key_index.h"

namespace tercet {

// Built for a list of blocks. The arguments of its functions have one entry per block.
class Reducer {
 public:
  virtual ~Reducer() = default;

  // One row per possible group, with the grouping columns. It is valid if it is a group's only row.
  virtual Block GetGroups() const = 0;
  // Bounds the number of valid rows in one group.
  virtual size_t GetMaxGroupSize() const = 0;
  // True if no block has two valid rows in one group.
  virtual bool HasOneRowPerBlock() const { return IsRowByRow(); }
  // True if output row i combines row i of each block.
  virtual bool IsRowByRow() const { return false; }
  // True if Combine scans sorted rows, whatever the number of groups.
  virtual bool CombinesByScan() const { return false; }
  // True if an OR by Combine is expected to cost less than a count and its test.
  virtual bool PrefersScanToCount() const { return false; }
  // True if a saturating sum by Combine is expected to cost less than a Sum.
  virtual bool PrefersSaturation() const { return IsRowByRow() || (CombinesByScan() && PrefersScanToCount()); }
  // The terms of a block's validity that Sum applies by itself, so that the caller need not mask by them.
  virtual Condition GetAppliedCondition(size_t /*block_index*/) const { return {}; }
  // The groups in which some row satisfies its block's condition, unless counting those rows costs less.
  virtual std::optional<Condition> TestAny(const std::vector<Condition>& /*conditions*/) const {
    return std::nullopt;
  }
  virtual ValueId Sum(const std::vector<ValueId>& values) const = 0;
  // `values` are NULL in invalid rows.
  virtual SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const = 0;
  // Equals Combine, where `combine` implements `function`, which is kMin or kMax.
  virtual SecretValue FindExtreme(const std::vector<SecretValue>& values, const Combiner& combine,
                                  Function /*function*/) const {
    return Combine(values, combine);
  }
};

// Row i of the result combines the rows of `block` that are congruent to i modulo `row_count`, which divides
// their number. `block` has only the column 0, and `combine` is commutative.
Block CombineRows(ProgramBuilder& builder, Block block, const Combiner& combine, size_t row_count = 1);

// The number of combinations of the possible values of `columns`; SIZE_MAX if one has no domain.
size_t CountDenseGroups(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns);
// One public row for each of those combinations, in lexicographic order.
Block ListDenseGroups(ProgramBuilder& builder, const std::vector<Block>& blocks,
                      const std::vector<ColumnId>& columns);

// One output row per combination of the domains of `columns`. Costs one indicator per row and
// combination, which all queries share; a sum is then a dot product. With `columns`, Combine uses buckets.
std::unique_ptr<Reducer> MakeDenseReducer(const SecureContext& context, const std::vector<Block>& blocks,
                                          const std::vector<ColumnId>& columns);

// The same output rows, for one permutation per measure. `blocks` have one partition count. If `party` knows
// their `columns`, it sorts them in cleartext, and only the validity terms that it knows are applied.
std::unique_ptr<Reducer> MakeBucketReducer(const SecureContext& context, const std::vector<Block>& blocks,
                                           const std::vector<ColumnId>& columns, std::optional<int> party);

// Combines `blocks` row by row; row i of each belongs to the group in row i of `groups`. The validity of
// `groups` is replaced by the terms that all blocks have, which then need no mask.
std::unique_ptr<Reducer> MakeRowReducer(const SecureContext& context, Block groups,
                                        const std::vector<Block>& blocks);

// Groups `table` by the key of its index. Free if all blocks lie in one space.
std::unique_ptr<Reducer> MakeIndexReducer(const SecureContext& context, const SecretTable& table);

// Groups `block` within `scope` by an oblivious sort. No partition has more than `group_bound` groups. Within
// partitions, valid rows that agree on `adjacent_columns` are adjacent, so the sort omits those.
std::unique_ptr<Reducer> MakeSortReducer(const SecureContext& context, const Block& block,
                                         const std::vector<ColumnId>& columns, uint64_t group_bound,
                                         RowScope scope, const ColumnSet& adjacent_columns = {});

}  // namespace tercet
