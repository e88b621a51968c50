// Divides large partitioned stages so that the links stay busy until the end of the program.
//
// The *tail* of an operation is the chain of rounds that can start only when all its partitions are complete.
// If one stage holds the traffic of all queries, the longest tail starts after all of it, on idle links.
// Operations with short tails are therefore deferred to a stage of their own, which runs during the long
// ones. Only replicated values cross the cut, so it sends nothing (journal/link_utilization.md).
#pragma once

#include <vector>

#include "mpc/program.h"

namespace tercet {

// `stage_values[i]` lists the operations that only stage i of `program` evaluates, in topological order.
// Returns those to defer. No other operation of their stage depends on them.
std::vector<ValueId> SelectDeferredOperations(const Program& program,
                                              const std::vector<std::vector<ValueId>>& stage_values);

}  // namespace tercet
