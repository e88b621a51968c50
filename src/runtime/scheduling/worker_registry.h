// The workers of the coordinator's organization. A worker joins by sending its first report.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/records.h"
#include "runtime/runtime_coordinator.h"
#include "runtime/scheduling/live_worker.h"
#include "runtime/scheduling/slow_workers.h"
#include "runtime/support/state_replication.h"

namespace tercet {

// A worker is live if its last heartbeat is not older than the `cutoff` argument. Not thread-safe.
class WorkerRegistry {
 public:
  WorkerRegistry(Transport& transport, RuntimeTimeouts timeouts)
      : transport_(transport), timeouts_(timeouts) {}

  // Throws UserError for a worker of another build, or one that does not encrypt its state although this
  // process does. Such a worker is not live.
  Message ApplyReport(const Request& request, const std::function<void()>& on_change);
  // The worker is not live until its next complete report.
  void RecordEncryptionHeartbeat(const std::string& name);
  std::vector<WorkerStatus> ListWorkers(RuntimeClock::time_point cutoff) const;
  // The job's active local runs on live workers.
  size_t CountLocalRuns(const std::string& job_id, RuntimeClock::time_point cutoff) const;
  size_t GetWorkerCount() const { return workers_.size(); }

  // With empty assignments. The result refers to the reports until the next ApplyReport. It omits the
  // workers that refuse connections, so a crashed worker's tasks move before its heartbeats time out.
  LiveWorkers GetLiveWorkers(RuntimeClock::time_point cutoff);
  // The names of the other workers, as of the last GetLiveWorkers.
  std::vector<std::string> ListSilentWorkers() const;
  void PublishAssignments(LiveWorkers workers);

 private:
  struct Worker {
    StateMirror<WorkerReport> report;
    std::shared_ptr<StatePublisher<WorkerAssignment>> publisher;
    bool is_live = false;
    std::string refusal;  // of the last complete report or encryption heartbeat
    RuntimeClock::time_point refusal_time;
    uint64_t incarnation = 0;
    int64_t join_unix_time = 0;  // of `incarnation`
  };

  void RefuseWorker(const std::string& name, const std::string& refusal);
  void UpdatePublisher(Worker& worker);

  Transport& transport_;
  const RuntimeTimeouts timeouts_;
  std::map<std::string, Worker> workers_;
  SlowWorkerDetector slow_worker_detector_;
};

}  // namespace tercet
