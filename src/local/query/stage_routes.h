// Which tasks of a StagePlan send to which.
#pragma once

#include <vector>

#include "local/query/stage_plan.h"

namespace tercet {

// What one task sends to one stage: its output `first_output + i` goes to task `tasks.first + i`.
struct Route {
  size_t stage = 0;
  IndexRange tasks;
  size_t first_output = 0;

  IndexRange GetOutputs() const { return {first_output, tasks.count}; }
};

// The routes of task `task` of the SQL stage `stage`, which cover its outputs in order. A route leads to
// every task of its stage, unless the sender's rows are clustered by the hash that partitions that stage's
// layouts.
std::vector<Route> ListRoutes(const StagePlan& plan, size_t stage, size_t task);

// False if task `task` of `stage` can have no rows for task `receiving_task` of `receiver`, although a route
// leads there. The receiving task then does not wait for it.
bool CanSendRows(const StagePlan& plan, size_t stage, size_t task, const LocalStage& receiver,
                 size_t receiving_task);

// The partitions that task `task` of the assembly `stage` produces. GetAssemblyTask is the inverse.
IndexRange GetAssembledPartitions(const LocalStage& stage, size_t task);
size_t GetAssemblyTask(const LocalStage& stage, size_t partition);

}  // namespace tercet
