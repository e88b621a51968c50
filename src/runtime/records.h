// The four states that nodes publish to each other (support/state_replication.h):
//
//   worker --WorkerReport--> coordinator --OrganizationReport--> leader
//   worker <--WorkerAssignment-- coordinator <--Schedule-- leader
//
// The leader is the first computing party's coordinator. Its two states cross organizations, so they hold
// public metadata only.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "runtime/support/task_map.h"
#include "runtime/worker_file.h"

namespace tercet {

// Of a secret task in its TaskGraph, or of a local task in its LocalJob.
using TaskIndex = size_t;
// A run is one execution of a local task, of a secret task, or of a repair. IDs are random; zero is "none".
using RunId = uint64_t;
// The run that evaluated a secret task. A repair keeps the attempt.
using AttemptId = RunId;

inline constexpr int kNoParty = -1;
// Beyond WorkerReport::thread_count, for jobs that have no other local run on the worker.
inline constexpr size_t kExtraLocalThreadCount = 4;

// One process. A run is bound to one incarnation in each organization, which executes it at most once.
struct WorkerId {
  std::string name;
  std::string address;
  uint64_t incarnation = 0;

  static constexpr auto kFields = std::tuple(&WorkerId::name, &WorkerId::address, &WorkerId::incarnation);
  bool operator==(const WorkerId&) const = default;
};

// Of a run in one organization, or of loading a job on one worker.
enum class RunState {
  kOffered,     // a worker is reserved, and the leader has not started the run
  kStarted,     // reading inputs
  kEvaluating,  // has all inputs, so the loss of their source is harmless
  kDone,
  kFailed,       // by the environment: another run may succeed
  kInputFailed,  // likewise, but the local outputs that it read must be recomputed
  kRejected,     // by a UserError
  kBroken,       // by an InternalError
};

constexpr bool IsActive(RunState state) { return state < RunState::kDone; }
constexpr bool IsRetryable(RunState state) {
  return state == RunState::kFailed || state == RunState::kInputFailed;
}
constexpr bool IsFatal(RunState state) { return state >= RunState::kRejected; }

struct CheckpointRecord {
  AttemptId attempt = 0;
  uint64_t lineage = 0;      // XOR of the attempts of the upstream tasks and of the settings' digest
  uint64_t round_count = 0;  // of the longest chain of messages that ends in this task
  bool has_shares = false;   // false once no task needs them

  using Self = CheckpointRecord;
  static constexpr auto kFields =
      std::tuple(&Self::attempt, &Self::lineage, &Self::round_count, &Self::has_shares);
  bool operator==(const CheckpointRecord&) const = default;
};

// What an owner's local stage depends on, besides the plan and the snapshots. Other settings can change which
// statements exceed a limit, so the inputs of one answer must all come from the same ones.
struct LocalSettings {
  size_t worker_count = 0;
  uint64_t memory_budget_bytes = UINT64_MAX;  // of the smallest worker
  std::string compaction_ids;                 // of its snapshots, which determine the order of their rows

  using Self = LocalSettings;
  static constexpr auto kFields =
      std::tuple(&Self::worker_count, &Self::memory_budget_bytes, &Self::compaction_ids);
  bool operator==(const LocalSettings&) const = default;
};

using SettingsByOwner = std::map<std::string, LocalSettings>;

// ---- Worker to coordinator

struct RunStatus {
  TaskIndex task = 0;
  RunState state = RunState::kStarted;
  std::string error;             // may hold private values
  uint64_t round = 0;            // that a secret run is in
  uint64_t blocked_seconds = 0;  // of a local run, by its ProgressWatch

  using Self = RunStatus;
  static constexpr auto kFields =
      std::tuple(&Self::task, &Self::state, &Self::error, &Self::round, &Self::blocked_seconds);
  bool operator==(const RunStatus&) const = default;
};

// A job is a batch, or a LocalJobRequest.
struct JobReport {
  std::string fingerprint;
  RunStatus loading;
  std::map<RunId, RunStatus> local_runs;
  std::map<RunId, RunStatus> secret_runs;
  TaskMap<CheckpointRecord> checkpoints;

  using Self = JobReport;
  static constexpr auto kFields = std::tuple(&Self::fingerprint, &Self::loading, &Self::local_runs,
                                             &Self::secret_runs, &Self::checkpoints);
  bool operator==(const JobReport&) const = default;
};

// What a SpeedMonitor measures.
enum class Resource { kProcess, kCores, kDisk, kLink };

// The least and the greatest ratio of elapsed to nominal time in the latest intervals.
struct Slowdown {
  uint64_t sustained = 0;
  uint64_t peak = 0;

  static constexpr auto kFields = std::tuple(&Slowdown::sustained, &Slowdown::peak);
  bool operator==(const Slowdown&) const = default;
};

using Slowdowns = std::map<Resource, Slowdown>;

struct WorkerReport {
  WorkerId id;
  size_t thread_count = 0;
  uint64_t memory_budget_bytes = 0;
  bool avoids_secret_tasks = false;
  bool is_disk_full = false;     // a write has recently failed for lack of space
  bool is_disk_failing = false;  // a run has recently failed with IsDiskFailureError
  bool is_disk_low = false;      // less than half of `disk_budget_bytes` is free
  // The free disk space when the worker last had no job, so that it reveals nothing about running queries.
  uint64_t disk_budget_bytes = 0;
  uint64_t resident_bytes = 0;  // rounded down; zero unless the process is this worker alone
  std::set<std::string> segments;
  std::map<std::string, JobReport> jobs;
  Slowdowns slowdowns;
  std::string build_id;
  bool is_encrypted = false;  // it encrypts its state

  using Self = WorkerReport;
  // Every build can read the first two, and one that does not expect them can decode no report.
  static constexpr auto kFields = std::tuple(
      &Self::build_id, &Self::is_encrypted, &Self::id, &Self::thread_count, &Self::memory_budget_bytes,
      &Self::avoids_secret_tasks, &Self::is_disk_full, &Self::is_disk_failing, &Self::is_disk_low,
      &Self::disk_budget_bytes, &Self::resident_bytes, &Self::segments, &Self::jobs, &Self::slowdowns);
  bool operator==(const WorkerReport&) const = default;
};

// ---- Leader to coordinator

struct RunDirective {
  RunId id = 0;
  uint64_t ticket = 0;  // all parties reserve memory in the order of tickets, so they cannot deadlock
  uint64_t lineage = 0;
  int repaired_party = kNoParty;  // if set, the run restores that party's checkpoint instead of evaluating
  uint64_t settings_digest = 0;   // of the suppliers' LocalSettings
  // By organization: those that receive the run's messages, and the one that receives this directive. Empty
  // until the leader starts the run.
  std::map<std::string, WorkerId> participants;

  using Self = RunDirective;
  static constexpr auto kFields = std::tuple(&Self::id, &Self::ticket, &Self::lineage, &Self::repaired_party,
                                             &Self::settings_digest, &Self::participants);
  bool operator==(const RunDirective&) const = default;
  bool IsStarted() const { return !participants.empty(); }
  bool IsRepair() const { return repaired_party != kNoParty; }
};

struct TaskDirective {
  AttemptId attempt = 0;   // the completed attempt that every consumer reads
  bool is_needed = false;  // by an unfinished query, directly or through incomplete tasks
  bool is_broken = false;  // an InternalError prevents completion
  RunDirective run;

  using Self = TaskDirective;
  static constexpr auto kFields = std::tuple(&Self::attempt, &Self::is_needed, &Self::is_broken, &Self::run);
  bool operator==(const TaskDirective&) const = default;
  bool IsOutstanding() const { return is_needed && attempt == 0; }
};

enum class TaskState : char { kWaiting = 'w', kRunning = 'r', kComplete = 'c', kSkipped = 's' };

constexpr bool IsOutstanding(TaskState state) {
  return state == TaskState::kWaiting || state == TaskState::kRunning;
}

// One organization's part of the schedule. Unless it is a computing party, its size is independent of the
// number of organizations.
struct BatchSchedule {
  std::string plan_hash;
  bool is_queued = false;  // behind earlier batches, so nobody loads it yet
  std::string failure;     // if not empty, every unfinished query fails with it
  // A computing party gets all tasks, and another organization those in whose started runs it takes part.
  // This and `task_states` are empty until the three parties have reported.
  TaskMap<TaskDirective> tasks;
  TaskMap<std::string> task_states;  // by stage: one TaskState for each partition
  std::set<std::string> waiting_for;
  // A restarted coordinator continues with these. Only a computing party gets those of other owners.
  SettingsByOwner settings;

  using Self = BatchSchedule;
  static constexpr auto kFields = std::tuple(&Self::plan_hash, &Self::is_queued, &Self::failure, &Self::tasks,
                                             &Self::waiting_for, &Self::settings, &Self::task_states);
  bool operator==(const BatchSchedule&) const = default;
};

using Schedule = std::map<std::string, BatchSchedule>;  // by batch ID

// ---- Coordinator to leader

// An organization's part in a run.
struct Participation {
  RunId run = 0;
  RunState state = RunState::kOffered;
  WorkerId worker;

  using Self = Participation;
  static constexpr auto kFields = std::tuple(&Self::run, &Self::state, &Self::worker);
  bool operator==(const Participation&) const = default;
};

struct BatchReport {
  std::string plan_hash;
  bool is_ready = false;    // every live worker, and at least one, has reported its checkpoints
  bool is_broken = false;   // an InternalError prevents loading the batch
  bool is_blocked = false;  // a public fault keeps the organization from supplying further inputs
  // The tasks whose inputs this organization can supply (kOffered), or never will (kBroken).
  TaskMap<Participation> supplies;
  std::map<TaskIndex, Participation> runs;
  TaskMap<CheckpointRecord> checkpoints;
  std::set<std::string> waiting_for;
  SettingsByOwner settings;  // its own, and for a restarted leader, those of the others in earlier schedules

  using Self = BatchReport;
  static constexpr auto kFields =
      std::tuple(&Self::plan_hash, &Self::is_ready, &Self::is_broken, &Self::is_blocked, &Self::supplies,
                 &Self::runs, &Self::checkpoints, &Self::waiting_for, &Self::settings);
  bool operator==(const BatchReport&) const = default;
  // Of an organization that is no computing party, the leader needs only the failed runs.
  void KeepFailedRuns() {
    std::erase_if(runs, [](const auto& entry) { return entry.second.state <= RunState::kDone; });
  }
};

using OrganizationReport = std::map<std::string, BatchReport>;  // by batch ID

// ---- Coordinator to worker

// The lists are parallel to those of the LocalTask, and are omitted once the worker has reported the run.
struct LocalAssignment {
  TaskIndex task = 0;
  std::vector<WorkerFile> inputs;
  std::vector<WorkerFile> segments;

  using Self = LocalAssignment;
  static constexpr auto kFields = std::tuple(&Self::task, &Self::inputs, &Self::segments);
  bool operator==(const LocalAssignment&) const = default;
};

struct CheckpointSource {
  std::string address;
  CheckpointRecord record;

  static constexpr auto kFields = std::tuple(&CheckpointSource::address, &CheckpointSource::record);
  bool operator==(const CheckpointSource&) const = default;
};

// The maps are omitted once the worker has reported the run.
struct SecretAssignment {
  TaskIndex task = 0;
  RunDirective run;
  std::map<TaskIndex, CheckpointSource> checkpoints;  // of the upstream tasks, or of the task to repair
  std::map<size_t, WorkerFile> partition_files;       // by layout

  using Self = SecretAssignment;
  static constexpr auto kFields =
      std::tuple(&Self::task, &Self::run, &Self::checkpoints, &Self::partition_files);
  bool operator==(const SecretAssignment&) const = default;
};

struct CheckpointDisposal {
  AttemptId attempt = 0;
  bool keeps_record = false;

  using Self = CheckpointDisposal;
  static constexpr auto kFields = std::tuple(&Self::attempt, &Self::keeps_record);
  bool operator==(const CheckpointDisposal&) const = default;
};

// A worker stops each run that is not listed, and deletes its local outputs.
struct JobAssignment {
  std::string fingerprint;
  std::map<RunId, LocalAssignment> local_runs;
  std::map<RunId, SecretAssignment> secret_runs;
  std::map<TaskIndex, CheckpointDisposal> disposals;

  using Self = JobAssignment;
  static constexpr auto kFields =
      std::tuple(&Self::fingerprint, &Self::local_runs, &Self::secret_runs, &Self::disposals);
  bool operator==(const JobAssignment&) const = default;
};

// A worker deletes all files of each job that is not listed.
struct WorkerAssignment {
  uint64_t incarnation = 0;  // any other incarnation ignores the assignment
  std::map<std::string, JobAssignment> jobs;

  static constexpr auto kFields = std::tuple(&WorkerAssignment::incarnation, &WorkerAssignment::jobs);
  bool operator==(const WorkerAssignment&) const = default;
};

// The value of `key`, or null.
template <typename Map>
auto* FindValue(Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

// An element of BatchSchedule::waiting_for.
inline std::string DescribeSilentCoordinator(const std::string& organization) {
  return "the coordinator of " + organization + ", which does not respond";
}

}  // namespace tercet
