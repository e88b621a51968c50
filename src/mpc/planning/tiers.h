// Divides a program among tiers of outputs, so that an early tier can finish before a later one starts.
//
// An operation belongs to the first tier that needs it, and is evaluated once. Each tier has two groups: the
// operations that later tiers read, then the others. A later tier thus waits only for the former:
//
//   group 0 (tier 0, shared) --> group 1 (tier 0, private) --> output of tier 0
//      \--> group 2 (tier 1, shared) --> group 3 (tier 1, private) --> output of tier 1
//
// Only replicated values can enter a checkpoint, so the consumers of additive shares join the producer's
// group. The division therefore adds no traffic, and reveals nothing.
#pragma once

#include <cstdint>
#include <vector>

#include "mpc/planning/plan_program.h"

namespace tercet {

// The group of each operation. No group precedes that of an operand. `output_tiers` is parallel to
// graph.outputs, or empty for a single tier.
std::vector<uint32_t> AssignTierGroups(const OperationGraph& graph,
                                       const std::vector<uint32_t>& output_tiers);

}  // namespace tercet
