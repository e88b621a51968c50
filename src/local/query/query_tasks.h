// The tasks of a StagePlan, in the order of their execution.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "local/job.h"
#include "local/query/scan_slices.h"

namespace tercet {

struct TaskPosition {
  size_t stage = 0;
  size_t task = 0;                 // within the stage
  std::optional<ScanSlice> slice;  // if set, the position is that of one of this task's slices
};

// The tables of LocalTask::segments.
std::vector<std::string> ListSegmentTables(const StagePlan& plan, const TaskPosition& position);

struct QueryTasks {
  std::vector<LocalTask> tasks;
  std::vector<TaskPosition> positions;       // parallel to tasks
  std::vector<std::vector<size_t>> indexes;  // the inverse, without slices: by stage, then task
};

// Each assembly task directly follows the last task that it needs. Streamed layouts go by ascending
// partition, so that all owners finish the same partitions early. The totals follow their first partitions,
// and the other layouts come last, cheapest first. Only the buckets of the hottest keys start before their
// turn, since they would otherwise finish last.
QueryTasks ListQueryTasks(const StagePlan& plan);

}  // namespace tercet
