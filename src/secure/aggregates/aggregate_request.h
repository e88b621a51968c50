// An Aggregate node with its arguments evaluated, and the steps that all aggregation methods share.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "secure/operators/measure.h"
#include "secure/operators/row_operators.h"
#include "secure/operators/secondary_key.h"

namespace tercet {

// What key planning and the owners have prepared for an aggregate.
struct AggregateOptions {
  OwnerGroupings& owner_groupings;
  std::optional<SecondaryKey> secondary_key;
  // A later operator has a secondary key, and so needs each group in a row whose owner knows that key.
  bool keeps_owner_rows = false;
};

// A reducer of `rows`, which are `block_count` concatenated blocks, whose output rows are its input rows.
using InPlaceReducerFactory = std::unique_ptr<Reducer> (*)(const SecureContext& context, const Block& rows,
                                                           const std::vector<ColumnId>& columns,
                                                           size_t block_count);

// `context` and `options` must outlive the object.
struct AggregateRequest {
  // Throws UserError for an unsupported function.
  AggregateRequest(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                   const AggregateOptions& options);

  // True if `secret_columns` include the key of the table's index.
  bool IsKeyed() const { return table.IsKeyedWithin({secret_columns.begin(), secret_columns.end()}); }
  // If the constant columns and `key` determine all other grouping columns, those become measures, and the
  // result is true. Each set of `key` includes one of `secret_columns`.
  bool CarryDependentColumns(const std::vector<ColumnSet>& key);
  // The secret columns outside table.key_columns.
  std::vector<ColumnId> ListNonKeyColumns() const;
  // Makes those columns constant, with one block for each combination of their values.
  void SplitNonKeyColumns();

  // The number of sets of blocks that agree on the constant columns.
  size_t CountClasses() const { return GroupByConstants(table.blocks, constant_columns).size(); }
  // Bounds the groups of one class.
  uint64_t GetGroupBound() const;
  // The rows of the table, counting blocks with the same keys in the same rows once: in all classes together,
  // or with `is_per_class` in each.
  uint64_t CountDistinctKeyRows(bool is_per_class) const;
  // The computing party that knows all secret columns.
  std::optional<int> FindKnowingParty() const;
  // The bits of one word of each measure, and of the widest one.
  uint64_t GetTotalMeasureBitWidth() const;
  uint64_t GetMaxMeasureBitWidth() const;
  // The cost of zeroing the measures in invalid rows, where the secret columns do not already exclude those.
  Cost EstimateMasks() const;

  // Calls `reduce` on each set of `blocks` that agree on the constant columns.
  std::vector<Block> ReduceEachClass(const std::vector<Block>& blocks,
                                     const std::function<Block(const std::vector<Block>&)>& reduce) const;
  // `table` with each group's results in one of its own rows, and the other rows invalid.
  SecretTable ReduceInPlace(InPlaceReducerFactory make_reducer) const;
  // Adds up blocks with the same keys in the same rows, such as those of a pivot that is not a group.
  std::vector<Block> MergeAlignedBlocks(const std::vector<Block>& blocks) const;
  // With `drops_empty_groups`, output rows without a valid input row become invalid.
  Block Reduce(const std::vector<Block>& blocks, const Reducer& reducer, bool drops_empty_groups) const;

  SecureContext& context;
  PlanPtr node;
  const AggregateOptions& options;
  std::vector<PlanColumn> group_columns;
  ColumnSet adjacent_columns;  // of the groups: one of the input's SecretTable::adjacent_keys, or empty
  std::optional<RowRuns> group_runs;  // if the groups are exactly those columns
  std::vector<Measure> measures;
  SecretTable table;  // has the output's columns: the groups, and each row's contribution to each measure
  std::vector<ColumnId> constant_columns;  // the groups that are constant in each block
  std::vector<ColumnId> secret_columns;    // the other groups
};

}  // namespace tercet
