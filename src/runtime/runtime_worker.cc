#include "runtime/runtime_worker.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <ranges>

#include "common/build_id.h"
#include "common/crypto.h"
#include "common/encryption/state_encryption.h"
#include "common/files.h"
#include "common/system_memory.h"
#include "common/threads.h"
#include "runtime/execution/disk_stall_detector.h"
#include "runtime/execution/worker_job.h"
#include "runtime/protocol.h"
#include "runtime/support/allocator.h"
#include "runtime/support/byte_list.h"
#include "runtime/support/reconcile_loop.h"
#include "runtime/support/state_replication.h"

namespace tercet {
namespace {

// A message may reach a worker before its run does. If the run never comes, the sender's run fails.
constexpr std::chrono::seconds kEarlyMessageTimeout{30};
// After a write fails, other workers are preferred for this long.
constexpr std::chrono::seconds kDiskFullDuration{30};
// Smaller changes cause no report.
constexpr uint64_t kResidentStepBytes = uint64_t{16} << 20;
constexpr uint64_t kDiskStepBytes = uint64_t{64} << 20;
constexpr uint64_t kCheckpointResponseBytes = uint64_t{16} << 20;
constexpr std::chrono::milliseconds kIdleSleepDuration{50};
constexpr std::chrono::milliseconds kBusySleepDuration{10};

// Job IDs are chosen by users, so they are not used as file names.
std::string GetDirectoryName(const std::string& job_id) { return ComputeSha256Hex(job_id); }

}  // namespace

class RuntimeWorker::Implementation {
 public:
  Implementation(Transport& transport, const NodeConfig& config, Federation federation,
                 SegmentStore& segments, RuntimeWorkerOptions options)
      : environment_{std::move(federation),
                     std::move(options),
                     {config.organization, config.coordinator_address},
                     config.state_directory / "runtime" / "cache"},
        state_directory_(config.state_directory),
        checkpoint_directory_(config.state_directory / "runtime" / "checkpoints"),
        run_directory_(config.state_directory / "runtime" / "runs"),
        report_{.id = {config.name,
                       config.advertised_address.empty() ? transport.GetListenAddress()
                                                         : config.advertised_address,
                       GenerateRandomId()},
                .thread_count = config.thread_count,
                .memory_budget_bytes = config.memory_budget_bytes,
                .avoids_secret_tasks = config.avoids_secret_tasks,
                .build_id = GetBuildId(),
                .is_encrypted = GetStateEncryption() != nullptr},
        publisher_(std::make_shared<StatePublisher<WorkerReport>>(
            transport, environment_.coordinator, kUpdateWorkerReport, environment_.options.timeouts)),
        services_(transport, environment_.federation, report_.id, run_directory_, config.thread_count,
                  segments, [this] { loop_.RequestPass(); }) {
    ConfigureAllocator(config.memory_budget_bytes / config.thread_count);
    transport.RegisterHandler(kUpdateWorkerAssignment, [this](const Request& request) {
      const std::lock_guard lock(assignment_mutex_);
      return assignment_.ApplyUpdate(request, [this] { loop_.RequestPass(); });
    });
    transport.RegisterHandler(kReadCheckpoints,
                              [this](const Request& request) { return ReadCheckpoints(request); });
    try {
      StartThreads();
    } catch (...) {
      StopThreads();  // before the members that they use are destroyed
      throw;
    }
  }

  ~Implementation() {
    StopThreads();
    jobs_.clear();
    services_.runs.WaitUntilIdle();
  }

  bool IsConnected() {
    const std::lock_guard lock(assignment_mutex_);
    return FindAssignment() != nullptr &&
           assignment_.IsUpdatedSince(RuntimeClock::now() - environment_.options.timeouts.heartbeat_timeout);
  }

 private:
  void StartThreads() {
    loop_.Start(environment_.options.timeouts.heartbeat_interval, [this] { RunPass(); });
    cleanup_loop_.Start(environment_.options.timeouts.heartbeat_interval * 4, [this] {
      if (!CanRetainFreeMemory()) ReleaseFreeMemory();
      RemoveUnassignedFiles();
    });
    heartbeat_thread_ =
        std::jthread([this](const std::stop_token& stop_token) { SendHeartbeats(stop_token); });
  }

  void StopThreads() {
    heartbeat_thread_ = {};
    cleanup_loop_.Stop();
    loop_.Stop();
  }

  Message ReadCheckpoints(const Request& request) {
    const auto section_request = DecodeValue<SectionRequest>(request.header);
    std::unique_lock lock(mutex_);
    const WorkerJob* job = FindValue(jobs_, section_request.job_id);
    const std::shared_ptr<LoadedBatch> batch = job == nullptr ? nullptr : job->GetBatch();
    lock.unlock();
    if (batch == nullptr) throw EnvironmentError("this worker has not loaded " + section_request.job_id);
    std::string list;
    for (const Payload& section :
         batch->checkpoints.ReadSections(section_request.sections, kCheckpointResponseBytes)) {
      AppendToByteList(section.GetBytes(), list);
    }
    return {.payload = Payload(std::move(list))};
  }

  // Tasks would fault released pages in again at once.
  bool CanRetainFreeMemory() {
    const uint64_t resident_bytes = GetResidentBytes();
    const std::lock_guard lock(mutex_);
    return !jobs_.empty() && resident_bytes < report_.memory_budget_bytes / 2;
  }

  // Null until the coordinator has addressed this process.
  const WorkerAssignment* FindAssignment() const {
    const WorkerAssignment& assignment = assignment_.GetState();
    return assignment_.HasState() && assignment.incarnation == report_.id.incarnation ? &assignment : nullptr;
  }

  std::optional<WorkerAssignment> CopyAssignment() {
    const std::lock_guard lock(assignment_mutex_);
    const WorkerAssignment* assignment = FindAssignment();
    return assignment == nullptr ? std::nullopt : std::optional(*assignment);
  }

  // Repeats the last report while a pass waits for a busy disk. Its sleeps measure whether the process runs.
  void SendHeartbeats(const std::stop_token& stop_token) {
    auto wake_time = RuntimeClock::now();
    auto heartbeat_time = wake_time;
    while (true) {
      const std::chrono::milliseconds duration = is_idle_ ? kIdleSleepDuration : kBusySleepDuration;
      try {
        if (!SleepFor(duration, stop_token)) return;
        const auto previous_wake_time = std::exchange(wake_time, RuntimeClock::now());
        services_.speed_monitor.RecordSleep(duration, wake_time - previous_wake_time);
        if (wake_time < heartbeat_time || wake_time >= heartbeat_deadline_.load()) continue;
        heartbeat_time = wake_time + environment_.options.timeouts.heartbeat_timeout / 4;
        publisher_->RepeatState();
      } catch (const std::exception& error) {
        spdlog::warn("event=heartbeat_failed cause={:?}", error.what());
      }
    }
  }

  void RunPass() {
    if (stall_detector_.DetectStall()) {
      heartbeat_deadline_ = RuntimeClock::time_point::min();
      return;
    }
    const auto now = RuntimeClock::now();
    report_.slowdowns = services_.speed_monitor.UpdateSlowdowns(now);
    const std::vector<std::string> segments = services_.segments.ListSegments();
    report_.segments = {segments.begin(), segments.end()};
    report_.is_disk_full = services_.runs.WasDiskFullSince(now - kDiskFullDuration);
    report_.is_disk_failing = services_.runs.HasDiskFailedSince(now - kDiskFullDuration);
    MeasureResources();
    services_.router.ExpireMessages(now - kEarlyMessageTimeout);
    for (LinkQueue& queue : std::views::values(services_.link_queues)) queue.ExpireMessages();
    if (const std::optional<WorkerAssignment> assignment = CopyAssignment()) {
      const std::lock_guard lock(mutex_);
      ApplyAssignment(*assignment);
    }
    publisher_->PublishState(std::make_shared<const WorkerReport>(report_));
    heartbeat_deadline_ = RuntimeClock::now() + environment_.options.timeouts.disk_stall_timeout;
    const Slowdown* slowdown = FindValue(report_.slowdowns, Resource::kProcess);
    is_idle_ = report_.jobs.empty() && (slowdown == nullptr || slowdown->peak == 1);
  }

  void MeasureResources() {
    if (environment_.options.owns_process)
      report_.resident_bytes = GetResidentBytes() / kResidentStepBytes * kResidentStepBytes;
    std::error_code error;
    const uint64_t free_bytes = std::filesystem::space(state_directory_, error).available;
    if (error) return;
    if (jobs_.empty()) report_.disk_budget_bytes = free_bytes / kDiskStepBytes * kDiskStepBytes;
    report_.is_disk_low = free_bytes < report_.disk_budget_bytes / 2;
  }

  void ApplyAssignment(const WorkerAssignment& assignment) {
    std::erase_if(jobs_, [&](const auto& entry) {
      const JobAssignment* job = FindValue(assignment.jobs, entry.first);
      return job == nullptr || job->fingerprint != entry.second.GetFingerprint();
    });
    std::erase_if(saved_runs_,
                  [&](const auto& entry) { return !assignment.jobs.contains(entry.second.job_id); });
    report_.jobs.clear();
    for (const auto& [job_id, job] : assignment.jobs) {
      if (job.fingerprint.empty()) continue;
      if (!jobs_.contains(job_id)) {
        jobs_.try_emplace(
            job_id, services_, environment_,
            JobContent{job_id, job.fingerprint, checkpoint_directory_ / GetDirectoryName(job_id)},
            saved_runs_);
      }
      report_.jobs[job_id] = jobs_.at(job_id).ApplyAssignment(job);
      for (const RunId id : std::views::keys(job.local_runs)) saved_runs_.erase(id);
    }
  }

  // Lists the directories before it reads the assignment: a directory that existed then, and is not assigned
  // now, is not in use. A stopped run that writes a late file loses it in the next pass.
  void RemoveUnassignedFiles() {
    FileSystem& file_system = GetSystemFileSystem();
    std::set<std::filesystem::path> unassigned_paths;
    for (const std::filesystem::path& parent : {checkpoint_directory_, run_directory_}) {
      for (const std::string& name : file_system.ListDirectory(parent))
        unassigned_paths.insert(parent / name);
    }
    {
      const std::scoped_lock lock(mutex_, assignment_mutex_);
      const WorkerAssignment* assignment = FindAssignment();
      if (assignment == nullptr) return;
      const auto keep_runs = [&](const auto& runs) {
        for (const RunId id : std::views::keys(runs))
          unassigned_paths.erase(services_.files.GetRunDirectory(id));
      };
      keep_runs(saved_runs_);
      for (const auto& [job_id, job] : assignment->jobs) {
        unassigned_paths.erase(checkpoint_directory_ / GetDirectoryName(job_id));
        keep_runs(job.local_runs);
        keep_runs(job.secret_runs);
      }
    }
    for (const std::filesystem::path& path : unassigned_paths) file_system.Remove(path);
  }

  const JobEnvironment environment_;
  const std::filesystem::path state_directory_;
  const std::filesystem::path checkpoint_directory_;
  const std::filesystem::path run_directory_;
  DiskStallDetector stall_detector_{state_directory_, environment_.options.timeouts.disk_stall_timeout};
  WorkerReport report_;  // only RunPass changes it
  const std::shared_ptr<StatePublisher<WorkerReport>> publisher_;
  ReconcileLoop loop_;
  ReconcileLoop cleanup_loop_;  // separate, so that deleting large files delays no heartbeat
  WorkerServices services_;

  std::atomic<RuntimeClock::time_point> heartbeat_deadline_ = RuntimeClock::time_point::min();
  std::atomic<bool> is_idle_ = true;  // it has no job, and wakes on time

  std::mutex assignment_mutex_;  // never held during disk I/O
  StateMirror<WorkerAssignment> assignment_;

  std::mutex mutex_;
  // Of an earlier process. Their files stay until the coordinator assigns them or releases their job.
  std::map<RunId, SavedRun> saved_runs_ = ListSavedRuns(run_directory_);
  std::map<std::string, WorkerJob> jobs_;
  std::jthread heartbeat_thread_;
};

RuntimeWorker::RuntimeWorker(Transport& transport, const NodeConfig& config, Federation federation,
                             SegmentStore& segments, RuntimeWorkerOptions options)
    : implementation_(std::make_unique<Implementation>(transport, config, std::move(federation), segments,
                                                       std::move(options))) {}

RuntimeWorker::~RuntimeWorker() = default;

bool RuntimeWorker::IsConnected() const { return implementation_->IsConnected(); }

}  // namespace tercet
