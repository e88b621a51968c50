// The rows of both sides of a join, sorted stably by their key and a rank. Opens only what RowSort opens.
#pragma once

#include "secure/joins/join_keys.h"
#include "secure/row_sort.h"

namespace tercet {

// Orders the rows of one key. At equal ranks, probe rows come first.
inline constexpr ColumnId kRankColumn = kHasKeyColumn + 1;

// Side 0 has the probe rows, and side 1 the build rows.
class SortedSides {
 public:
  // `sides` have kRankColumn and the columns of JoinKeys, whose key is `key_columns`.
  SortedSides(const SecureContext& context, std::vector<Block> sides,
              const std::vector<ColumnId>& key_columns, RowScope scope);

  // Without the key and the rank.
  const Block& GetProbeRows() const { return sides_.front(); }

  // In sorted order: planes that identify the key, or the key and the rank.
  ValueId GetKey() const { return sort_.Sort(keys_.key); }
  ValueId GetRankedKey() const { return sort_.Sort(keys_.ranked_key); }
  // In sorted order, one plane: the rows of `side` that can match.
  ValueId TestSide(size_t side) const;
  // From the rows of `side` to the sorted order. The rows of the other side are zero.
  ValueId SortSide(size_t side, ValueId value) const;
  ValueId UnsortProbeRows(ValueId sorted) const;
  // Adds the columns of both sides to `pairs`. `copy` maps a sorted vector of one side to those rows.
  void CopyColumns(Block& pairs, const std::function<ValueId(size_t side, ValueId sorted)>& copy) const;

 private:
  // In the concatenated sides.
  struct Keys {
    ValueId key = 0;
    ValueId ranked_key = 0;
    ValueId can_match = 0;
  };

  // Removes the key and the rank from `sides`.
  static Keys ExtractKeys(const SecureContext& context, std::vector<Block>& sides,
                          const std::vector<ColumnId>& key_columns, RowScope scope);

  ProgramBuilder* builder_;
  std::vector<Block> sides_;
  Keys keys_;
  RowSort sort_;
};

}  // namespace tercet
