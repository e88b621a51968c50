// Decides after which secret operators a query removes its padding (journal/approved_sizes.md).
//
// A compaction costs one or two permutations of each column, and gives up the key index, the constant columns
// and the groupings that owners know. Whether fewer rows repay that depends on all later operators, so the
// search compares the bytes of complete programs.
#pragma once

#include "secure/key_index.h"

namespace tercet {

// `table` is the output of the secret `plan`. Compacts it if the plan search selects that, or if `is_forced`.
SecretTable ApplyCompaction(SecureContext& context, const PlanPtr& plan, SecretTable table, bool is_forced);

}  // namespace tercet
