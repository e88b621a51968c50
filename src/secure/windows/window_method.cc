#include "secure/windows/window_method.h"

#include <algorithm>

#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"

namespace tercet {

std::vector<ColumnId> WindowRequest::ListPartitionColumns() const {
  const ColumnSet columns = GetPlainColumns(window.partitions);
  return {columns.begin(), columns.end()};
}

std::vector<PlanColumn> WindowRequest::ListCallColumns() const {
  return {node->columns.end() - std::ssize(window.calls), node->columns.end()};
}

uint64_t WindowRequest::GetKeyBitWidth() const {
  const ColumnSet keys = GetPlainColumns(GetExpressions(Window{window.partitions, window.order}));
  return 1 + GetRowBitWidth(input.blocks) - GetRowBitWidth(input.blocks, keys);
}

SecretTable WindowRequest::AttachResults(const Block& results) const {
  const bool keeps_blocks = std::ranges::all_of(input.blocks, [&](const Block& block) {
    return block.shape.partition_count == results.shape.partition_count;
  });
  SecretTable table =
      keeps_blocks ? input : SecretTable{.blocks = {ConcatenateBlocks(context.GetBuilder(), input.blocks)}};
  AppendColumns(context.GetBuilder(), results, table.blocks);
  return table;
}

void AppendColumns(ProgramBuilder& builder, const Block& results, std::vector<Block>& blocks) {
  size_t start = 0;
  for (Block& block : blocks) {
    block.columns.merge(
        SelectRows(builder, results, {.count = block.shape.row_count, .start = start}).columns);
    start += block.shape.row_count;
  }
}

}  // namespace tercet
