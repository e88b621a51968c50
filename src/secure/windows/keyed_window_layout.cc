#include "secure/windows/keyed_window_layout.h"

#include <algorithm>

namespace tercet {
namespace {

// Orders `blocks` by the first keys of `order` that are constant per block. True if those leave no tie.
bool SortByConstants(std::vector<Block>& blocks, std::vector<SortKey> order) {
  order.erase(std::ranges::find_if(order,
                                   [&](const SortKey& key) {
                                     return key.expression->type == kDoubleType ||
                                            !IsConstantPerBlock(blocks, key.expression->column);
                                   }),
              order.end());
  const auto precedes = [&](const Block& first, const Block& second) {
    for (const SortKey& key : order) {
      const SqlValue& left = *first.columns.at(key.expression->column).constant;
      const SqlValue& right = *second.columns.at(key.expression->column).constant;
      if (left == right) continue;
      return IsNull(left) || IsNull(right) ? IsNull(left) == key.are_nulls_first
                                           : (left < right) != key.is_descending;
    }
    return false;
  };
  std::ranges::stable_sort(blocks, precedes);
  return std::ranges::adjacent_find(blocks, std::not_fn(precedes)) == blocks.end();
}

}  // namespace

KeyedWindowLayout::KeyedWindowLayout(const WindowRequest& request) {
  const SecretTable& input = request.input;
  std::vector<ColumnId> constant_columns;
  for (const ExpressionPtr& partition : request.window.partitions) {
    const ColumnId column = partition->column;
    if (std::ranges::any_of(input.key_columns,
                            [&](const ColumnSet& aliases) { return aliases.contains(column); }))
      continue;
    const bool is_constant = partition->type != kDoubleType && IsConstantPerBlock(input.blocks, column);
    (is_constant ? constant_columns : secret_columns).push_back(column);
  }
  for (const std::vector<size_t>& indexes : GroupByConstants(input.blocks, constant_columns)) {
    auto& [blocks, is_ordered] = classes.emplace_back();
    for (const size_t index : indexes) blocks.push_back(input.blocks[index]);
    is_ordered = SortByConstants(blocks, request.window.order) && HasOneSpace(blocks);
  }
}

}  // namespace tercet
