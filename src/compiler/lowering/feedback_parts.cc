#include "compiler/lowering/feedback_parts.h"

#include <algorithm>

#include "plan/expression_traits.h"

namespace tercet {

FeedbackRows AssignFeedbackParts(SecureContext& context, const LocalTables& local_tables, SecretTable table,
                                 const std::vector<ExpressionPtr>& outputs, const FeedbackShape& shape) {
  table = MoveToRootIndex(std::move(table));
  const ExpressionPtr& recipient = outputs.at(shape.recipient_output);
  std::map<std::string, std::vector<Block>> blocks_by_owner;
  for (const Block& block : table.blocks) {
    // A table that provably has no rows, as with fewer owners than a minimum requires, has no layout.
    if (block.is_valid.is_false) continue;
    const std::optional<std::string> owner = local_tables.FindSpaceOwner(table.index.get(), block.space);
    if (!owner || !shape.recipient_values.contains(*owner) || !IsColumn(recipient) ||
        block.columns.at(recipient->column).constant != shape.recipient_values.at(*owner))
      RefuseFeedback("its rows are not aligned with each owner's own keys");
    blocks_by_owner[*owner].push_back(block);
  }
  const ColumnSet output_columns = GetPlainColumns(outputs);
  if (!blocks_by_owner.empty() && !table.IsKeyedWithin(output_columns))
    RefuseFeedback("it does not output the key of its totals");

  FeedbackRows rows;
  std::vector<Block> all_blocks;
  size_t row_count = 0;
  for (const auto& [owner, value] : shape.recipient_values) {
    std::vector<Block>& blocks = blocks_by_owner[owner];
    if (blocks.empty()) {
      blocks.push_back(SelectRows(context.GetBuilder(), table.blocks.front(), {.count = 1}));
      blocks.back().is_valid = kFalseCondition;  // the row only carries the error word
    }
    std::vector<ColumnId> labels;
    std::ranges::copy_if(output_columns, std::back_inserter(labels),
                         [&](ColumnId column) { return IsConstantPerBlock(blocks, column); });
    if (GroupByConstants(blocks, labels).size() < blocks.size())
      RefuseFeedback("an owner can have several rows per key, and no output with a domain tells them apart");
    FeedbackPart& part = rows.parts.emplace_back(FeedbackPart{owner, row_count});
    for (const Block& block : blocks) part.row_count += block.shape.row_count;
    row_count += part.row_count;
    std::ranges::move(blocks, std::back_inserter(all_blocks));
  }
  rows.block = ConcatenateBlocks(context.GetBuilder(), std::move(all_blocks));
  return rows;
}

}  // namespace tercet
