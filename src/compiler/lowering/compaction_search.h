// Decides after which secret operators a query removes its padding (journal/approved_sizes.md).
//
// A compaction costs one or two permutations of each column, and gives up the key index, the constant columns
// and the groupings that owners know. Whether fewer rows repay that depends on all later operators, so the
// search compares the bytes of complete programs.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "secure/key_index.h"

namespace tercet {

// The copies of an inlined subquery have equal points. Their work is shared only if all or none are
// compacted.
struct CompactionPoint {
  size_t depth = 0;  // the most secret joins and aggregates on a path to a leaf
  uint64_t row_count = 0;
  uint64_t row_bound = 0;

  auto operator<=>(const CompactionPoint&) const = default;
};

struct CompactionChoice {
  std::set<CompactionPoint> points;
  bool selects_every_point = false;      // for tests
  std::set<CompactionPoint> candidates;  // the other points that ApplyCompaction has seen
};

// `table` is the output of the secret `plan`. Compacts it if `choice` selects that point.
SecretTable ApplyCompaction(SecureContext& context, const PlanPtr& plan, SecretTable table,
                            CompactionChoice& choice);

// Adds points greedily, from the leaves up. `choice` has the candidates of a lowering that sends `byte_count`
// bytes. `count_bytes` lowers the query with another choice, and may throw UserError.
CompactionChoice SearchCompactions(CompactionChoice choice, uint64_t byte_count,
                                   const std::function<uint64_t(CompactionChoice&)>& count_bytes);

}  // namespace tercet
