// Divides stages of many rounds into consecutive phases, each of which becomes a stage.
//
// A task is the unit of checkpointing, so its rounds bound what a crash loses. Only replicated values cross a
// cut, so a cut sends nothing. It is not made where it would lengthen the chain of rounds by much, nor inside
// one operation, such as a sort (journal/recovery_cost.md).
#pragma once

#include <cstdint>
#include <vector>

#include "mpc/program.h"

namespace tercet {

// About 10 s on links of 30 ms.
inline constexpr uint64_t kMaxStageRoundCount = 300;
inline constexpr uint32_t kMaxPhaseCount = 8;

// The phase of each of `values`, which are in topological order. No phase precedes that of an operand, and
// operands outside `values` are available from the start.
std::vector<uint32_t> AssignPhases(const std::vector<Operation>& operations,
                                   const std::vector<ValueId>& values);

}  // namespace tercet
