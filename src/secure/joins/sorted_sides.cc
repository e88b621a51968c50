#include "secure/joins/sorted_sides.h"

#include <algorithm>

#include "secure/equality_key.h"
#include "secure/vectors.h"

namespace tercet {

SortedSides::SortedSides(const SecureContext& context, std::vector<Block> sides,
                         const std::vector<ColumnId>& key_columns, RowScope scope)
    : builder_(&context.GetBuilder()),
      sides_(std::move(sides)),
      keys_(ExtractKeys(context, sides_, key_columns, scope)),
      sort_(*builder_, keys_.ranked_key, scope) {}

SortedSides::Keys SortedSides::ExtractKeys(const SecureContext& context, std::vector<Block>& sides,
                                           const std::vector<ColumnId>& key_columns, RowScope scope) {
  std::vector<Block> side_keys;
  for (Block& side : sides) {
    const auto first_key = side.columns.lower_bound(std::ranges::min(key_columns));
    side_keys.push_back({side.shape, TestCanMatch(context, side), {first_key, side.columns.end()}});
    side.columns.erase(first_key, side.columns.end());
  }
  const Block keys = ConcatenateBlocks(context.GetBuilder(), std::move(side_keys));
  const RowOperations rows = context.GetRows(keys.shape);
  const ValueId key = BuildEqualityKey(context, keys, key_columns, scope);
  return {key, rows.ConcatenateBits({rows.GetSortKey(keys.columns.at(kRankColumn)), key}),
          rows.GetBit(keys.is_valid)};
}

ValueId SortedSides::TestSide(size_t side) const {
  return SortSide(side, SliceRows(*builder_, keys_.can_match, side * sides_[0].shape.row_count,
                                  sides_[side].shape.row_count));
}

ValueId SortedSides::SortSide(size_t side, ValueId value) const {
  std::vector<RowSegment> segments = {{.count = sides_[0].shape.row_count},
                                      {.count = sides_[1].shape.row_count}};
  segments[side].source = value;
  return sort_.Sort(builder_->AddRows(segments));
}

ValueId SortedSides::UnsortProbeRows(ValueId sorted) const {
  return SliceRows(*builder_, sort_.Unsort(sorted), 0, sides_[0].shape.row_count);
}

void SortedSides::CopyColumns(Block& pairs,
                              const std::function<ValueId(size_t side, ValueId sorted)>& copy) const {
  for (const size_t side : {0, 1}) {
    const RowMap map = [&](const std::vector<ValueId>& values) {
      return copy(side, SortSide(side, values.front()));
    };
    pairs.columns.merge(
        MapRows(*builder_, {KeepBooleanForms(*builder_, sides_[side])}, pairs.shape, map).columns);
  }
}

}  // namespace tercet
