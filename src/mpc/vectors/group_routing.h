// The cleartext permutations that bring the rows of each group together and move one row per group into
// padded subpartitions, of which a seeded hash of the group's key selects one.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "mpc/vectors/permutation.h"

namespace tercet {

struct RoutingSubpartitions {
  uint64_t seed = 0;
  size_t subpartition_count = 1;
  size_t subpartition_rows = 0;
  // The last row of each subpartition belongs to no group, and the input rows are followed by one separator
  // per subpartition.
  bool has_separators = false;

  size_t CountSeparators() const { return has_separators ? subpartition_count : 0; }
  size_t CountOutputRows() const { return subpartition_count * subpartition_rows; }
};

struct GroupRouting {
  // Of the input rows and the separators. Each separator follows the groups of its subpartition, and the rows
  // without a group come last.
  Permutation sort;
  std::vector<uint8_t> is_group_end;  // in sorted order: the next row does not belong to the same group
  // Of the sorted rows, padded to at least CountOutputRows(). It moves each group's last row to the next free
  // row of the group's subpartition, and each separator to its subpartition's last row.
  Permutation compaction;
  std::vector<std::vector<uint32_t>>
      subpartitions;          // one input row of each group, in the order of the subpartition's rows
  bool has_overflow = false;  // a subpartition was too small; its other groups count as no group
};

// `keys` has one entry per input row. Rows with equal keys form a group, and an empty key stands for no
// group. Thread-safe.
GroupRouting RouteGroups(const std::vector<std::string_view>& keys,
                         const RoutingSubpartitions& subpartitions);

}  // namespace tercet
