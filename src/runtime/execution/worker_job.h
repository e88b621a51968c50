// One job on one worker: it loads the job, and makes the set of runs equal to the assignment.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/execution/job_loader.h"
#include "runtime/execution/saved_outputs.h"
#include "runtime/support/retry_delay.h"

namespace tercet {

// Not thread-safe. No method waits for a run or for another node. The destructor stops all runs.
class WorkerJob {
 public:
  // Reports those of `saved_runs` that belong to this version of the job, so that the coordinator adopts
  // them.
  WorkerJob(WorkerServices& services, const JobEnvironment& environment, JobContent content,
            const std::map<RunId, SavedRun>& saved_runs);
  ~WorkerJob();

  const std::string& GetFingerprint() const { return content_->fingerprint; }
  // Null unless the job is a batch, and is loaded.
  std::shared_ptr<LoadedBatch> GetBatch() const { return is_loaded_ ? content_->batch : nullptr; }

  JobReport ApplyAssignment(const JobAssignment& assignment);

 private:
  using Runs = std::map<RunId, std::shared_ptr<Run>>;

  RunStatus UpdateLoading();
  std::shared_ptr<Run> StartRun(RunId id, const LocalAssignment& assignment);
  std::shared_ptr<Run> StartRun(RunId id, const SecretAssignment& assignment);
  template <typename Assignment>
  std::map<RunId, RunStatus> UpdateRuns(const std::map<RunId, Assignment>& assignments, Runs& runs);

  WorkerServices& services_;
  const JobEnvironment& environment_;
  const std::shared_ptr<JobContent> content_;
  std::shared_ptr<Run> loading_;
  RunStatus loading_status_;
  RetryDelay loading_delay_;
  bool is_loaded_ = false;
  std::map<RunId, RunStatus> unadopted_runs_;
  Runs local_runs_;
  Runs secret_runs_;
};

}  // namespace tercet
