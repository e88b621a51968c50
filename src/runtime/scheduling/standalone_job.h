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
  // The files of `outputs`, once all exist. Throws the UserError or InternalError that prevents one, or
  // EnvironmentError once the job has stalled for LocalJobRequest::stall_timeout.
  std::optional<std::vector<WorkerFile>> FindOutputs(const std::vector<LocalOutput>& outputs) const;

 private:
  void DetectStall(const LiveWorkers& workers, RuntimeClock::time_point now);

  const JobKey key_;
  const std::optional<std::chrono::milliseconds> stall_timeout_;
  const bool reads_source_files_;
  std::set<TaskIndex> required_tasks_;
  LocalScheduler scheduler_;
  std::optional<RunStatus> loading_error_;
  std::vector<bool> has_finished_;                      // by task; it stays true if the outputs are lost
  std::optional<RuntimeClock::time_point> stall_time_;  // since when it has had a cause, and no progress
  std::string last_failure_description_;
  std::string stall_error_;
};

}  // namespace tercet
