// One task of an assembly stage.
#pragma once

#include <stop_token>

#include "local/job.h"
#include "local/query/stage_plan.h"

namespace tercet {

// Sorts the keys of each of the task's partitions, and moves each value to the row of its key. Writes one
// bundle per layout and partition, by layout first: the errors, and a sparse column per LayoutColumn.
// A layout whose subpartitions exceed `max_input_bytes` gets an ErrorClass::kBoundExceeded.
void RunAssemblyTask(const StagePlan& plan, const LocalStage& stage, size_t task, const LocalTaskFiles& files,
                     uint64_t max_input_bytes, const std::stop_token& stop_token);

}  // namespace tercet
