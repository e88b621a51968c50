// A live worker during one scheduling pass: what it reported, and what the pass has assigned to it so far.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "local/job.h"
#include "runtime/records.h"

namespace tercet {

struct JobKey {
  std::string id;
  std::string fingerprint;
};

struct SecretLoad {
  size_t run_count = 0;
  uint64_t memory_bytes = 0;
  uint64_t bytes_per_round = 0;
};

struct LiveWorker {
  const WorkerReport* report = nullptr;
  WorkerAssignment assignment;
  // The load, over all jobs.
  size_t local_run_count = 0;
  uint64_t local_memory_bytes = 0;
  SecretLoad secret_load;

  const WorkerId& GetId() const { return report->id; }

  // Null until the worker has received this version of the job.
  const JobReport* FindJob(const JobKey& job) const {
    const JobReport* job_report = FindValue(report->jobs, job.id);
    return job_report != nullptr && job_report->fingerprint == job.fingerprint ? job_report : nullptr;
  }
  const JobReport* FindLoadedJob(const JobKey& job) const {
    const JobReport* job_report = FindJob(job);
    return job_report != nullptr && job_report->loading.state == RunState::kDone ? job_report : nullptr;
  }

  void AddLocalRun(const LocalTask& task) {
    ++local_run_count;
    local_memory_bytes += task.memory_bytes;
  }
  void AddSecretRun(const SecretLoad& load) {
    secret_load.run_count += load.run_count;
    secret_load.memory_bytes += load.memory_bytes;
    secret_load.bytes_per_round += load.bytes_per_round;
  }

  // One run of each kind is admitted whatever the budget, so that neither stage can stop the other.
  bool CanAdmitLocalRun(const LocalTask& task) const {
    return local_run_count == 0 || (local_run_count < report->thread_count && HasMemory(task.memory_bytes));
  }
  bool CanAdmitSecretRun(uint64_t memory_bytes) const {
    return secret_load.run_count == 0 || HasMemory(memory_bytes);
  }
  bool HasMemory(uint64_t memory_bytes) const {
    return local_memory_bytes + secret_load.memory_bytes + memory_bytes <= report->memory_budget_bytes;
  }
};

using LiveWorkers = std::map<std::string, LiveWorker>;  // by name

// Keeps the workers whose reports satisfy `is_preferred`, unless there is none.
template <typename Predicate>
void PreferWorkers(std::vector<LiveWorker*>& candidates, const Predicate& is_preferred) {
  const auto is_other = [&](const LiveWorker* worker) { return !is_preferred(*worker->report); };
  if (!std::ranges::all_of(candidates, is_other)) std::erase_if(candidates, is_other);
}

inline void PreferWorkersWithDiskSpace(std::vector<LiveWorker*>& candidates) {
  PreferWorkers(candidates, [](const WorkerReport& report) { return !report.is_disk_full; });
}

// Null if that incarnation of the worker is not live.
inline LiveWorker* FindLiveWorker(LiveWorkers& workers, const WorkerId& id) {
  LiveWorker* worker = FindValue(workers, id.name);
  return worker != nullptr && worker->GetId() == id ? worker : nullptr;
}

}  // namespace tercet
