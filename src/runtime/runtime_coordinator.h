// The coordinator's part of the runtime: it tracks the organization's workers, and schedules local jobs and
// batches on them (docs/runtime.md). It stores nothing: after a restart, start the unfinished batches again.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "local/job.h"
#include "mpc/share_message.h"
#include "runtime/batch_spec.h"
#include "runtime/timeouts.h"
#include "runtime/worker_file.h"

namespace tercet {

class Transport;

struct WorkerStatus {
  std::string name;
  std::string address;
  bool is_live = false;
  size_t thread_count = 0;
  uint64_t memory_budget_bytes = 0;
  uint64_t disk_budget_bytes = 0;
  bool avoids_secret_tasks = false;
  std::set<std::string> segments;  // IDs, as of the last heartbeat
  size_t local_run_count = 0;      // active runs; zero unless it is live
  size_t secret_run_count = 0;
  std::string refusal;          // why it is not live although it sends heartbeats, with the remedy
  bool lacks_data_key = false;  // that is the cause of `refusal`
  int64_t join_unix_time = 0;   // of the first report that this coordinator got from the worker's process
};

// A section of a checkpoint at the worker with `address`.
struct CheckpointSection {
  std::string address;
  size_t task = 0;
  uint64_t attempt = 0;
  size_t section = 0;
};

// One computing party's shares of one query's output. All three parties hold this attempt.
struct QueryOutput {
  std::string batch_id;
  size_t query = 0;  // index in BatchSpec::queries
  std::string attempt_id;
  ShareMessage shares;  // of SerializeShares
  // The measured longest chain of data-dependent messages between organizations; equal at all parties.
  uint64_t round_count = 0;
  // Of a feedback report, by partition, then field. `attempt_id` covers their attempts too.
  std::vector<std::vector<CheckpointSection>> feedback_sections;
};

struct QueryFailure {
  std::string batch_id;
  size_t query = 0;
  std::string error;  // public; equal at all parties
};

struct StageProgress {
  uint64_t task_count = 0;
  uint64_t finished_task_count = 0;
  uint64_t running_task_count = 0;
  std::vector<uint64_t> running_rounds;  // that the running tasks are in; known only at a computing party
  uint64_t skipped_task_count = 0;       // of the finished ones: those that no query needed
};

// Public metadata only, but for `local_run_count` and the failures of this organization's local tasks.
struct BatchProgress {
  uint64_t finished_task_count = 0;
  uint64_t task_count = 0;
  std::vector<std::string> waiting_for;  // one phrase for each node or organization that delays the batch
  std::vector<StageProgress> stages;
  size_t local_run_count = 0;  // active in this organization
  // Indexes in the plan of the queries that depend on a segment which no live worker of this organization
  // has.
  std::set<size_t> queries_without_segments;
  // Known only at the leader: the organizations that a public fault keeps from supplying needed inputs. For a
  // suspended batch, also those that have not loaded it yet.
  std::set<std::string> unavailable_suppliers;
  // Likewise: the workers of an owner have loaded the batch, so its local stage has started.
  bool has_started_work = false;
};

struct RuntimeCoordinatorOptions {
  // Called at each computing party, on threads that may block, and again later if they throw. They may call
  // the coordinator. Until FinishQuery, a lost checkpoint or a restart can deliver a query again, with the
  // same or another attempt; all three parties eventually receive the same last attempt.
  std::function<void(const QueryOutput&)> on_output;
  std::function<void(const QueryFailure&)> on_failure;
  RuntimeTimeouts timeouts;
};

struct LocalJobRequest {
  std::string job_id;  // unique in the organization
  // Each worker builds its copy of `job` by RuntimeWorkerOptions::job_factories[kind](parameters).
  std::shared_ptr<const LocalJob> job;
  std::string kind;
  std::string parameters;
  std::vector<LocalOutput> outputs;
  std::vector<std::string> source_file_workers;  // worker names, indexed by LocalTask::source_file
  // By task: it runs on one of these workers, unless none of them is usable.
  std::map<size_t, std::set<std::string>> preferred_workers;
  // The job fails with an EnvironmentError once, for this long, no task has finished while one has kept
  // failing or has had no worker. By default it waits without limit.
  std::optional<std::chrono::milliseconds> stall_timeout;
};

// Thread-safe. Stop the transport before destroying this object.
class RuntimeCoordinator {
 public:
  // Registers handlers, so construct it before Transport::StartServing.
  RuntimeCoordinator(Transport& transport, Federation federation, RuntimeCoordinatorOptions options);
  ~RuntimeCoordinator();

  // Nothing runs, and no file is deleted, before this call. After it, workers delete the files of every batch
  // that is not started: first call StartBatch and FinishQuery for the log's unfinished batches. Idempotent.
  void BeginScheduling();

  // Starts or resumes a batch, and returns at once. Every organization calls it; one without a part in the
  // plan does nothing. `plan` is this process's CompileBatch of `spec`. Idempotent. A batch that
  // `is_suspended` runs only local tasks, and loses its checkpoints.
  void StartBatch(BatchSpec spec, std::shared_ptr<const BatchPlan> plan, bool is_suspended = false);
  // The query has a committed outcome, cancellation included. Tasks that only it needs stop. Idempotent.
  void FinishQuery(const std::string& batch_id, size_t query);
  // Calls on_output again for the unfinished query, once this party holds its checkpoints.
  void RepeatDelivery(const std::string& batch_id, size_t query);
  // Stops the batch's tasks in this organization and deletes its files. Idempotent.
  void ReleaseBatch(const std::string& batch_id);
  // std::nullopt unless the batch is started.
  std::optional<BatchProgress> GetProgress(const std::string& batch_id) const;

  // Every worker that has sent a heartbeat to this process, by name.
  std::vector<WorkerStatus> ListWorkers() const;

  // Runs the tasks that `request.outputs` depend on, and returns those outputs' files, which exist until
  // ReleaseLocalJob. Outputs of one task come from one attempt. Retries on other workers after a failure of
  // the environment. Throws a task's UserError or InternalError, or EnvironmentError on a stop request.
  // Calling it again with the same request recomputes the outputs that were lost in the meantime.
  std::vector<WorkerFile> RunLocalJob(const LocalJobRequest& request, const std::stop_token& stop_token);
  // Like RunLocalJob, but returns as soon as `outputs` exist, which must belong to tasks of
  // `request.outputs`.
  std::vector<WorkerFile> WaitForLocalOutputs(const LocalJobRequest& request,
                                              const std::vector<LocalOutput>& outputs,
                                              const std::stop_token& stop_token);
  // Call it after RunLocalJob has thrown, too. Idempotent.
  void ReleaseLocalJob(const std::string& job_id);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tercet
