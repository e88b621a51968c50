// The priority of a batch's tasks (journal/task_order.md).
//
// A local search looks for the order of stages in which a StageTimetable ends the batch soonest, and its
// queries early. Tasks then go by their start in that timetable. Cheap queries and long chains of rounds thus
// go first, and stages that load different links run together.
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
