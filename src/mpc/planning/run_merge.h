// Merges sorted runs by Batcher's odd-even merging networks (AFIPS 1968), the two shortest runs first.
//
// The network is public, so it opens only what AddPlacement opens. Merging two runs of n rows takes
// n log2(n) comparisons and swaps in log2(n) + 1 layers.
#pragma once

#include <vector>

#include "mpc/program_builder.h"

namespace tercet {

// The permutation that sorts stably by the Boolean `key`, whose rows are ascending runs of `run_lengths`.
ValueId AddRunMerge(ProgramBuilder& builder, ValueId key, const std::vector<size_t>& run_lengths);

}  // namespace tercet
