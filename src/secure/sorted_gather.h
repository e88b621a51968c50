// Prefix sums over the rows of several blocks in one sorted order, and a gather that is built on them. Both
// work across partitions, and open only what RowSort and AddPlacement open.
#pragma once

#include "secure/row_sort.h"

namespace tercet {

class InterleavedRows {
 public:
  // `build_key` gives the unsigned sort key of a block that has the rows of all `parts`.
  InterleavedRows(const SecureContext& context, const std::vector<Block>& parts, RowScope scope,
                  const std::function<ValueId(const Block&)>& build_key);
  // Within partitions: the rows of the Boolean `starts`, which does not decrease, and `target_count` further
  // rows, of which starts[i] precede row i. Needs no sort. Other `starts` give an arbitrary order.
  InterleavedRows(ProgramBuilder& builder, ValueId starts, size_t target_count);

  // For each row of each part: the sum of `values`, by part, over the rows up to it in sorted order.
  std::vector<ValueId> SumEarlierRows(const std::map<size_t, ValueId>& values) const;

 private:
  ValueId Sort(ValueId value) const;
  ValueId Unsort(ValueId sorted) const;
  ValueId ReverseTargets(ValueId value) const;

  ProgramBuilder* builder_;
  RowScope scope_;
  std::vector<Shape> part_shapes_;
  std::vector<Shape> distributed_shapes_;
  std::optional<RowSort> sort_;
  ValueId separation_ = 0;  // without `sort_`: the compaction of the first part, which reverses the second
};

// Copies rows to secret indexes. Each source row covers the indexes from its start up to the next row's
// start, so the differences between consecutive sources add up to the source of each target.
class SortedGather {
 public:
  // `starts` and `indexes` are arithmetic. `starts` begins at 0 and does not decrease in `scope`. If
  // a start exceeds `max_index`, all results are arbitrary; if an index does, that of its target is.
  SortedGather(const SecureContext& context, ValueId starts, ValueId indexes, uint64_t max_index,
               RowScope scope);
  // The same within partitions, for the indexes 0 to `index_count` - 1, at a third of the cost.
  SortedGather(const SecureContext& context, ValueId starts, size_t index_count);

  // For each target, the row of `source_value` that covers its index.
  ValueId CopyToTargets(ValueId source_value) const;
  // The transpose: for each source, the sum of the arithmetic `target_value` over the targets that it covers.
  ValueId SumToSources(ValueId target_value) const;

 private:
  ProgramBuilder* builder_;
  RowScope scope_;
  InterleavedRows order_;  // of the sources and the targets
};

}  // namespace tercet
