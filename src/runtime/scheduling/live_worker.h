// A live worker during one scheduling pass: what it reported, and what the pass has assigned to it so far.
#pragma once

#include <map>
#include <string>

#include "local/job.h"
#include "runtime/records.h"

namespace tercet {

struct JobKey {
  std::string id;
  std::string fingerprint;
};

struct LiveWorker {
  const WorkerReport* report = nullptr;
  WorkerAssignment assignment;
  // The load, over all jobs.
  size_t local_run_count = 0;
  uint64_t secret_memory_bytes = 0;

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

  // One run of each kind is admitted whatever the budget, so that neither stage can stop the other.
  bool CanAdmitLocalRun() const {
    return local_run_count == 0 ||
           (local_run_count < report->thread_count && HasMemory(kLocalTaskMemoryBytes));
  }
  bool CanAdmitSecretRun(uint64_t memory_bytes) const {
    return secret_memory_bytes == 0 || HasMemory(memory_bytes);
  }
  bool HasMemory(uint64_t memory_bytes) const {
    return local_run_count * kLocalTaskMemoryBytes + secret_memory_bytes + memory_bytes <=
           report->memory_budget_bytes;
  }
};

using LiveWorkers = std::map<std::string, LiveWorker>;  // by name

// Null if that incarnation of the worker is not live.
inline LiveWorker* FindLiveWorker(LiveWorkers& workers, const WorkerId& id) {
  LiveWorker* worker = FindValue(workers, id.name);
  return worker != nullptr && worker->GetId() == id ? worker : nullptr;
}

}  // namespace tercet
