// The priority of a batch's tasks: earliest latest start first (journal/query_tiers.md).
//
// Each query gets a deadline. That of a cheap query follows from shortest job first; the others have the end
// of the batch. A task's latest start is the earliest deadline of its queries, minus the bytes and rounds
// that must follow it. Cheap queries and long chains of rounds thus go first, and bulk traffic fills the
// links.
#pragma once

#include <cstdint>
#include <vector>

#include "runtime/task_graph.h"

namespace tercet {

// By task: the traffic of the tasks that precede it. All values differ, and a task follows its upstream
// tasks.
std::vector<uint64_t> ComputeTicketOffsets(const TaskGraph& graph);

// The most that one party stores at a time, if the tasks end in the order of their tickets.
uint64_t EstimatePeakCheckpointBytes(const TaskGraph& graph);

}  // namespace tercet
