// Aligns several lists of keys once, so that any number of joins and aggregates by that key need no sort.
//
// Each list is a "part", usually one owner's distinct keys and padding. The rows with one key form a "group".
// A "row space" is an order in which a vector can have its rows: that of one part, or the "group order",
// which has one row per group and then padding. With two parts, of which the parties see only shares:
//
//   space                        part 0       part 1     group order
//   keys                         a  c  d      b  c       a  b  c  d  -
//   x in part 0, y in part 1     1  2  3      40 50
//   SumByKey({x, y}, {0, 1})                             1  40 52 3  ?
//   SpreadToPart(those sums, 1)               40 52
//
// An aggregate is SumByKey. A join sums its build side, which has one row per key, and spreads it to its
// probe side. Each call applies two secret permutations per column (grouping.h), or takes the shorter route
// of key_transfer.h. Parts are hash-partitioned alike, and each partition is aligned separately.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "mpc/vectors/tile_routing.h"
#include "secure/key_transfer.h"

namespace tercet {

// The shared permutations of a TileRouting.
struct TilePermutations {
  ValueId slots = 0;
  ValueId products = 0;
};
// Has the builder of a hybrid index, which is no computing party, supply them for the parts that start at
// `first_rows`.
using TileSupplier =
    std::function<TilePermutations(const std::vector<size_t>& first_rows, const TileLayout& layout)>;

// Emits operations into `builder`, which must outlive it. Not thread-safe. The parts are the spaces 0, 1,
// ..., and the group order is GetGroupSpace(). Operators do not depend on whether the grouping is hybrid or
// oblivious.

class KeyIndex : public std::enable_shared_from_this<KeyIndex> {
 public:
  // `keys` has one block per part, with equal partition counts. Key column i has the ColumnId i. Up to
  // `keys_per_hash` keys of a part have the same input to the hash that selects their partition.
  KeyIndex(ProgramBuilder& builder, const std::vector<Block>& keys, const Grouping& grouping,
           std::string name, uint64_t keys_per_hash = 1, std::optional<ValueId> series_numbers = std::nullopt,
           TileSupplier tile_supplier = nullptr);

  const Grouping& GetGrouping() const { return grouping_; }
  const std::string& GetName() const { return name_; }
  uint64_t GetKeysPerHash() const { return keys_per_hash_; }
  // Of a series index, in the concatenated parts: planes that stand for the first key column.
  std::optional<ValueId> GetSeriesNumbers() const { return series_numbers_; }
  size_t GetGroupSpace() const { return spaces_.size() - 1; }
  Shape GetShape(size_t space) const { return spaces_.at(space).shape; }
  // Whether a computing party knows which rows have equal keys, and each part has distinct keys.
  bool IsKnownWithDistinctKeys() const;
  // Whether this index, or the one of which SelectParts made it, has a TileSupplier.
  bool HasTileSupplier() const { return parent_ ? parent_->HasTileSupplier() : tile_supplier_ != nullptr; }
  // Requires HasTileSupplier. `layout` has the row counts of `parts`.
  TilePermutations RequestTilePermutations(std::vector<size_t> parts, const TileLayout& layout) const;
  // The offset of `part` in the concatenation of all parts.
  size_t GetFirstRow(size_t part) const;
  const Block& GetKeys(size_t space) const { return spaces_.at(space); }
  const SecretValue& GetKey(size_t space, size_t key_position) const {
    return spaces_.at(space).columns.at(key_position);
  }

  // The sum, per group, of values[i] in the space spaces[i].
  ValueId SumByKey(const std::vector<ValueId>& values, const std::vector<size_t>& spaces) const;
  // States that `sum`, a result of SumByKey, is zero in every group in which `condition` fails.
  void DeclareZeroUnless(ValueId sum, const Condition& condition) const;
  // Copies each group's row of `groups` to the group's rows in the part `space`. Calls with equal
  // `target_parts`, which include `space`, share their work.
  Block SpreadToPart(const Block& groups, size_t space, const std::set<size_t>& target_parts) const;
  // The index of only `parts`, numbered in ascending order. Its group space has only as many rows as they
  // have.
  std::shared_ptr<const KeyIndex> SelectParts(const std::set<size_t>& parts) const;
  // An index whose only part has the rows `keys`, in any order. It shares no space with this one.
  std::shared_ptr<const KeyIndex> ReplaceParts(const Block& keys) const;
  // Whether each part ascends by its keys.
  bool HasSortedParts() const { return has_sorted_parts_; }
  // The index of which SelectParts made this one, or null.
  const std::shared_ptr<const KeyIndex>& GetParent() const { return parent_; }
  // Moves `block` to the corresponding space of the parent. From the group space that costs one permutation.
  Block MoveToParent(const Block& block) const;
  // Moves `groups` from the parent's group space to this one's, and drops the keys that only other parts
  // have.
  Block SelectParentGroups(const Block& groups) const;

  // The rows of all parts in sorted order. Parts without a value are NULL.
  SecretValue SortParts(const std::vector<std::optional<SecretValue>>& part_values,
                        const SqlType& type) const;

 private:
  // A result of SumByKey whose addends all lie in parts. It can move to other parts directly.
  struct PartSum {
    std::set<size_t> parts;
    ValueId rows = 0;  // of `parts`, concatenated
    Condition zero_unless;
  };

  // For a grouping that a party knows: copies each group's row of `group_value` to its row in `part`, by one
  // permutation. Unlike Grouping::SpreadGroups it needs no zeros, and leaves the padding arbitrary.
  ValueId GatherGroups(ValueId group_value, size_t part) const;
  // Moves this index's groups to the front of the parent's group order.
  ValueId BuildParentCompaction() const;
  const KeyTransfer& GetTransfer(const std::set<size_t>& sources, const std::set<size_t>& targets) const;

  ProgramBuilder* builder_;
  Grouping grouping_;
  std::string name_;
  uint64_t keys_per_hash_;
  std::optional<ValueId> series_numbers_;
  TileSupplier tile_supplier_;
  bool has_sorted_parts_ = true;
  std::vector<Block> spaces_;  // the keys in each space
  std::shared_ptr<const KeyIndex> parent_;
  std::vector<size_t> parent_parts_;  // by part
  mutable std::map<std::set<size_t>, std::weak_ptr<const KeyIndex>> children_;
  mutable std::map<ValueId, PartSum> part_sums_;
  mutable std::map<std::array<std::set<size_t>, 2>, KeyTransfer> transfers_;
};

// Of an input of `join` that has one block per owner, in the order and the hash partitions of `key`.
struct JoinPartitioning {
  PlanPtr join;  // null if there is none
  ColumnSet key;
  std::vector<uint64_t> key_counts;  // by block: a bound on the distinct keys, those of invalid rows included
};

// Runs of consecutive rows of a table of one block.
struct RowRuns {
  ValueId key = 0;       // planes that change exactly between two runs
  size_t max_count = 0;  // per partition, unless it overflows
};

// Valid rows that agree on `columns` lie in one partition, with no other valid row between them.
struct AdjacentKey {
  std::vector<ColumnSet> columns;  // the aliases of each column
  // If set, those rows lie in one run. In a run with a valid row, the invalid rows have the same `columns`.
  std::optional<RowRuns> runs;
};

// A union of blocks with equal columns.
struct SecretTable {
  std::vector<Block> blocks;
  // If set, each block lies in a space of `index`, has at most one valid row per key, and in valid rows
  // each of key_columns[i] equals key column i.
  std::shared_ptr<const KeyIndex> index;
  std::vector<ColumnSet> key_columns;
  JoinPartitioning join_partitioning;
  // Of the output of a join. Each has the columns of the one before it, and more.
  std::vector<AdjacentKey> adjacent_keys;
  // Of a local input of a window: each partition of each block ascends by these columns, as a RowLayout does.
  std::vector<ColumnId> sorted_columns;

  // True if the table has an index, and `columns` include its whole key.
  bool IsKeyedWithin(const ColumnSet& columns) const;
  // True if the table has a series index, and `columns` include its first key column.
  bool HasSeriesWithin(const ColumnSet& columns) const;
};

// `table`, whose blocks all lie in parts, on the index of only those parts.
SecretTable NarrowIndex(SecretTable table);
// Whether `table` lies in several parts, which have at most three quarters of the rows of its index.
bool IsNarrowIndexSmaller(const SecretTable& table);
// Undoes NarrowIndex.
SecretTable MoveToRootIndex(SecretTable table);
// Whether the tables lie in the group spaces of two different indexes with one parent.
bool AreGroupsOfSiblingIndexes(const SecretTable& first, const SecretTable& second);
// Moves one such table to the index of the other. Drops the rows whose keys `sibling` lacks.
SecretTable MoveToSiblingIndex(SecretTable table, std::shared_ptr<const KeyIndex> sibling);
// If the indexes of `tables` differ but derive from one index, moves the tables to that one.
void MoveToCommonIndex(std::span<SecretTable> tables);

// Builds the index by an oblivious sort of all columns of `keys`, which has one block per part. With
// RowScope::kTable, equal keys may be in different partitions, and `keys` come from DistributeForSort.
std::shared_ptr<const KeyIndex> BuildObliviousIndex(const SecureContext& context,
                                                    const std::vector<Block>& keys,
                                                    std::optional<size_t> max_group_size, std::string name,
                                                    RowScope scope = RowScope::kPartition);

}  // namespace tercet
