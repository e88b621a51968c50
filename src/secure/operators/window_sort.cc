#include "secure/operators/window_sort.h"

#include "secure/operators/sort.h"

namespace tercet {

SortedWindow SortWindow(SecureContext& context, const Block& block, const Window& window, RowScope scope) {
  ProgramBuilder& builder = context.GetBuilder();
  Block partition_values{.shape = block.shape};
  std::vector<ColumnId> partition_columns;
  for (const ExpressionPtr& partition : window.partitions) {
    partition_columns.push_back(partition_columns.size());
    partition_values.columns[partition_columns.back()] = context.Evaluate(block, partition);
  }
  const RowOperations rows = context.GetRows(block.shape);
  const ValueId partition_key =
      rows.ConcatenateBits({BuildEqualityKey(context, partition_values, partition_columns, scope),
                            rows.GetBit(rows.Negate(block.is_valid))});
  const ValueId order_key = BuildSortKey(context, block, window.order);
  const RowSort sort(builder, rows.ConcatenateBits({order_key, partition_key}), scope);
  const ValueId sorted_partition_key = sort.Sort(partition_key);
  const ValueId sorted_peer_key = rows.ConcatenateBits({sort.Sort(order_key), sorted_partition_key});
  return {sort.Sort(block),
          {context, Grouping::FindRuns(builder, sorted_partition_key, scope),
           Grouping::FindRuns(builder, sorted_peer_key, scope)}};
}

}  // namespace tercet
