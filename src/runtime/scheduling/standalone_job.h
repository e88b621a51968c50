// A LocalJobRequest at the coordinator.
#pragma once

#include <exception>
#include <optional>
#include <set>
#include <vector>

#include "runtime/runtime_coordinator.h"
#include "runtime/scheduling/local_scheduler.h"

namespace tercet {

// Not thread-safe. Each pass calls ObserveWorkers, then AssignRuns.
class StandaloneJob {
 public:
  StandaloneJob(const JobKey& key, const LocalJobRequest& request);

  void ObserveWorkers(LiveWorkers& workers, RuntimeClock::time_point now);
  void StartSourceTasks(LiveWorkers& workers, RuntimeClock::time_point now) {
    scheduler_.StartSourceTasks(workers, now);
  }
  void AssignRuns(LiveWorkers& workers, RuntimeClock::time_point now);
  // The files of `outputs`, once all exist. Throws the UserError or InternalError that prevents one.
  std::optional<std::vector<WorkerFile>> FindOutputs(const std::vector<LocalOutput>& outputs) const;

 private:
  const JobKey key_;

  std::set<TaskIndex> required_tasks_;
  LocalScheduler scheduler_;
  std::optional<RunStatus> loading_error_;
};

}  // namespace tercet
