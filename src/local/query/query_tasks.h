// The tasks of a StagePlan, in the order of their execution.
#pragma once

#include <vector>

#include "local/job.h"
#include "local/query/stage_plan.h"

namespace tercet {

struct TaskPosition {
  size_t stage = 0;
  size_t task = 0;  // within the stage
};

struct QueryTasks {
  std::vector<LocalTask> tasks;
  std::vector<TaskPosition> positions;       // parallel to tasks
  std::vector<std::vector<size_t>> indexes;  // the inverse: by stage, then task
};

// Each assembly task directly follows the last task that it needs. Those of clustered layouts come first, by
// ascending partition, so that all owners finish the same partitions early.
QueryTasks ListQueryTasks(const StagePlan& plan);

}  // namespace tercet
