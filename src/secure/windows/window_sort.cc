#include "secure/windows/window_sort.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/analysis/dependency_graph.h"
#include "plan/expression_traits.h"
#include "secure/equality_key.h"
#include "secure/operators/sort.h"
#include "secure/vectors.h"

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
  const ValueId order_key = BuildSortKey(context, block, window.order, scope);
  const RowSort sort(builder, rows.ConcatenateBits({order_key, partition_key}), scope);
  const ValueId sorted_partition_key = sort.Sort(partition_key);
  const ValueId sorted_peer_key = rows.ConcatenateBits({sort.Sort(order_key), sorted_partition_key});
  return {sort.Sort(block),
          {context, Grouping::FindRuns(builder, sorted_partition_key, scope),
           Grouping::FindRuns(builder, sorted_peer_key, scope)},
          [sort](ValueId value) { return sort.Unsort(value); }};
}

ValueId UndoDistribution(ProgramBuilder& builder, ValueId value, Shape shape) {
  const size_t partition_count = builder.GetShape(value).partition_count;
  if (partition_count != shape.partition_count) {
    const size_t subpartition_size = RoundUpToMultiple(shape.row_count, partition_count) / partition_count;
    value = builder.AddExchange(SliceRows(builder, value, 0, subpartition_size * shape.partition_count),
                                shape.partition_count);
  }
  return SliceRows(builder, value, 0, shape.row_count);
}

Block KeepFirstRows(const WindowRequest& request, const Block& block) {
  SecureContext& context = request.context;
  const Window& window = *request.node->GetIf<Window>();
  if (!request.row_limit || block.shape.partition_count == 1 ||
      !std::ranges::all_of(window.partitions, IsColumn))
    return block;
  const uint64_t row_limit = *request.row_limit;
  const uint64_t capacity = MultiplyBounds(
      std::max<uint64_t>(row_limit, 1),
      context.GetAnalyzer().GetDistinctBound(request.node, GetPlainColumns(window.partitions)));
  if (capacity == 0 || capacity > block.shape.row_count / 2) return block;
  context.AddStep(
      fmt::format("secret: keep at most {} of {} rows in each partition", capacity, block.shape.row_count));
  auto [sorted, frames, unsort] = SortWindow(context, block, request.window);
  const RowOperations rows = context.GetRows(block.shape);
  const SecretValue row_number =
      MakeArithmeticValue(frames.CountRows(kUpToCurrentRow), kBigintType, {1, block.shape.row_count});
  sorted.is_valid = Conjoin(sorted.is_valid,
                            rows.TestTrue(rows.Compare(Function::kLessEqual, row_number,
                                                       MakeConstantValue(BigInt(row_limit), kBigintType))));
  return CompactPartitions(context, sorted, capacity);
}

}  // namespace tercet
