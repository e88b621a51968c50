// The jobs that a coordinator's workers are to load.
#pragma once

#include <map>
#include <string>

#include "common/crypto.h"
#include "net/payload.h"
#include "runtime/job_description.h"
#include "runtime/scheduling/live_worker.h"

namespace tercet {

// Not thread-safe.
class JobDirectory {
 public:
  // A listed job without a description keeps its files on the workers, but is not loaded.
  void ListJob(const std::string& job_id) { jobs_[job_id]; }

  JobKey DescribeJob(const std::string& job_id, const JobDescription& description) {
    const Payload bytes(SerializeJobDescription(description));
    const Job& job = jobs_[job_id] = {ComputeSha256Hex(bytes.GetBytes()), bytes};
    return {job_id, job.fingerprint};
  }

  void RemoveJob(const std::string& job_id) { jobs_.erase(job_id); }

  Payload GetDescription(const std::string& job_id) const {
    const Job* job = FindValue(jobs_, job_id);
    if (job == nullptr) throw EnvironmentError("the coordinator has released " + job_id);
    return job->description;
  }

  void AssignJobs(LiveWorkers& workers) const {
    for (auto& [name, worker] : workers) {
      for (const auto& [job_id, job] : jobs_) worker.assignment.jobs[job_id].fingerprint = job.fingerprint;
    }
  }

 private:
  struct Job {
    std::string fingerprint;
    Payload description;
  };

  std::map<std::string, Job> jobs_;
};

}  // namespace tercet
