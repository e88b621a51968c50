// One run of a local task.
#pragma once

#include <memory>

#include "runtime/execution/job_loader.h"

namespace tercet {

// Copies the inputs that other workers hold, and leaves the outputs in the run's directory.
DetachedCoroutine RunLocalTask(WorkerServices& services, std::shared_ptr<const JobContent> job, RunId id,
                               LocalAssignment assignment, std::shared_ptr<Run> run);

}  // namespace tercet
