// Groups equal keys by sorting a hash that is too short to be free of collisions.
//
// The low planes of the key, XORed with a seeded random linear map of its high planes, form the short key. It
// is wide enough that no three different keys of a partition share it. A sorted run of equal short keys then
// holds at most two keys, which differ in their high planes. The prefix XOR of "the next row's high planes
// differ" tells the two apart, and one stable sort by that bit makes every group contiguous.
//
// Opens only what one sort and one placement open, which is independent of the keys even if they collide
// (I4). Costs about 16 row indexes per row more than a sort by the short key (journal/oblivious_sort.md).
#pragma once

#include <optional>

#include "secure/grouping.h"

namespace tercet {

struct EqualityGroupingOptions {
  uint64_t hash_seed = 0;  // independent of the keys
  RowScope scope = RowScope::kPartition;
  std::optional<size_t> max_group_size;
  // Groups are in ascending order of this many highest planes of the key, and otherwise in no specified
  // order.
  size_t ordered_plane_count = 0;
};

// The width at which three different keys of a partition of `shape` collide with probability below 2^-50.
size_t GetShortKeyWidth(Shape shape);

// Groups equal values of the Boolean `key`, which has more than `short_key_width` planes. The rows of a group
// keep their order. Groups may be split if three different keys have one short key. options.scope is ignored:
// groups are formed within partitions.
Grouping GroupByShortKey(ProgramBuilder& builder, ValueId key, size_t short_key_width,
                         const EqualityGroupingOptions& options);

// GroupByShortKey where that is cheaper, else Grouping::SortByKey.
Grouping GroupByEquality(ProgramBuilder& builder, ValueId key, const EqualityGroupingOptions& options);

}  // namespace tercet
