#include "runtime/scheduling/worker_registry.h"

#include <spdlog/spdlog.h>

#include "common/build_id.h"
#include "common/encryption/state_encryption.h"
#include "common/error.h"
#include "runtime/protocol.h"

namespace tercet {
namespace {

// One failed update may be a broken connection to a live worker. The next one opens a new connection.
constexpr size_t kUnreachableFailureCount = 2;
constexpr const char* kMissingKeyRefusal =
    "its encryption is disabled, so it gets no work; copy encryption/data_key.toml there, and restart it";

size_t CountActiveRuns(const std::map<RunId, RunStatus>& runs) {
  return std::ranges::count_if(runs, [](const auto& run) { return IsActive(run.second.state); });
}

// WorkerStatus::refusal for the encoded fields of a complete WorkerReport. Another build may evaluate the
// same plan differently.
std::string DescribeRefusal(const nlohmann::json& fields) {
  if (const nlohmann::json& build_id = fields.at(0); build_id != GetBuildId()) {
    return fmt::format("it runs {}, not {}, so it gets no work; start it from the coordinator's package",
                       build_id.is_string() ? "version " + build_id.get<std::string>() : "an earlier version",
                       GetBuildId());
  }
  if (GetStateEncryption() && !DecodeValue<bool>(fields.at(1))) return kMissingKeyRefusal;
  return "";
}

}  // namespace

Message WorkerRegistry::ApplyReport(const Request& request, const std::function<void()>& on_change) {
  Worker& worker = workers_[request.peer.name];
  const nlohmann::json update = DecodeHeader(request.payload.GetBytes());
  if (const bool is_complete = update.at(0) == 0; is_complete && !update.at(2).is_null()) {
    if (const std::string refusal = DescribeRefusal(update.at(2)); !refusal.empty()) {
      RefuseWorker(request.peer.name, refusal);
      on_change();
      throw UserError(refusal);
    }
    worker.refusal.clear();
  }
  Message response = worker.report.ApplyUpdate(update, on_change);
  const uint64_t incarnation = worker.report.GetState().id.incarnation;
  if (std::exchange(worker.incarnation, incarnation) != incarnation)
    worker.join_unix_time = std::time(nullptr);
  return response;
}

void WorkerRegistry::RecordEncryptionHeartbeat(const std::string& name) {
  RefuseWorker(name, "it is encrypting its stored files, and gets work after that; wait");
}

void WorkerRegistry::RefuseWorker(const std::string& name, const std::string& refusal) {
  Worker& worker = workers_[name];
  if (std::exchange(worker.refusal, refusal) != refusal)
    spdlog::warn("event=worker_refused worker={} cause={:?}", name, refusal);
  worker.report = {};
  worker.refusal_time = RuntimeClock::now();
}

std::vector<WorkerStatus> WorkerRegistry::ListWorkers(RuntimeClock::time_point cutoff) const {
  std::vector<WorkerStatus> statuses;
  for (const auto& [name, worker] : workers_) {
    if (!worker.refusal.empty() && worker.refusal_time >= cutoff) {
      statuses.push_back(
          {.name = name, .refusal = worker.refusal, .lacks_data_key = worker.refusal == kMissingKeyRefusal});
    }
    if (!worker.report.HasState()) continue;
    const WorkerReport& report = worker.report.GetState();
    statuses.push_back({.name = name,
                        .address = report.id.address,
                        .is_live = worker.report.IsUpdatedSince(cutoff),
                        .thread_count = report.thread_count,
                        .memory_budget_bytes = report.memory_budget_bytes,
                        .disk_budget_bytes = report.disk_budget_bytes,
                        .avoids_secret_tasks = report.avoids_secret_tasks,
                        .segments = report.segments,
                        .join_unix_time = worker.join_unix_time});
    if (!statuses.back().is_live) continue;
    for (const auto& [job_id, job] : report.jobs) {
      statuses.back().local_run_count += CountActiveRuns(job.local_runs);
      statuses.back().secret_run_count += CountActiveRuns(job.secret_runs);
    }
  }
  return statuses;
}

size_t WorkerRegistry::CountLocalRuns(const std::string& job_id, RuntimeClock::time_point cutoff) const {
  size_t run_count = 0;
  for (const auto& [name, worker] : workers_) {
    if (!worker.report.IsUpdatedSince(cutoff)) continue;
    if (const JobReport* job = FindValue(worker.report.GetState().jobs, job_id))
      run_count += CountActiveRuns(job->local_runs);
  }
  return run_count;
}

LiveWorkers WorkerRegistry::GetLiveWorkers(RuntimeClock::time_point cutoff) {
  LiveWorkers live_workers;
  for (auto& [name, worker] : workers_) {
    const bool has_heartbeat = worker.report.IsUpdatedSince(cutoff);
    if (has_heartbeat) UpdatePublisher(worker);
    const bool was_live = std::exchange(
        worker.is_live, has_heartbeat && worker.publisher->GetFailureCount() < kUnreachableFailureCount);
    if (has_heartbeat && !worker.is_live) worker.publisher->RepeatState();
    if (was_live && !worker.is_live) spdlog::warn("event=worker_silent worker={}", name);
    if (!worker.is_live) continue;
    if (!was_live) spdlog::info("event=worker_live worker={}", name);
    const WorkerReport& report = worker.report.GetState();
    live_workers[name] = {.report = &report, .assignment = {.incarnation = report.id.incarnation}};
  }
  slow_worker_detector_.MarkSlowWorkers(live_workers, RuntimeClock::now());
  return live_workers;
}

std::vector<std::string> WorkerRegistry::ListSilentWorkers() const {
  std::vector<std::string> names;
  for (const auto& [name, worker] : workers_) {
    if (!worker.is_live) names.push_back(name);
  }
  return names;
}

void WorkerRegistry::PublishAssignments(LiveWorkers workers) {
  for (auto& [name, worker] : workers) {
    workers_.at(name).publisher->PublishState(
        std::make_shared<const WorkerAssignment>(std::move(worker.assignment)));
  }
}

void WorkerRegistry::UpdatePublisher(Worker& worker) {
  const Endpoint endpoint{transport_.GetIdentity().GetPeer().organization,
                          worker.report.GetState().id.address};
  if (worker.publisher != nullptr && worker.publisher->GetEndpoint() == endpoint) return;
  worker.publisher = std::make_shared<StatePublisher<WorkerAssignment>>(transport_, endpoint,
                                                                        kUpdateWorkerAssignment, timeouts_);
}

}  // namespace tercet
