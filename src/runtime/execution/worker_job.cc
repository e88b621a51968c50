#include "runtime/execution/worker_job.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "runtime/execution/checkpoint_repair.h"
#include "runtime/execution/input_supply.h"
#include "runtime/execution/local_run.h"
#include "runtime/execution/task_evaluation.h"

namespace tercet {
namespace {

std::string DescribeRun(const std::string& job_id, std::string_view kind, RunId id, const std::string& task) {
  return fmt::format(R"(job="{}" kind={} run={:x} task="{}")", job_id, kind, id, task);
}

// A coroutine, so that an error in the assignment fails the run instead of the worker's pass.
DetachedCoroutine StartSecretCoroutines(WorkerServices& services, std::shared_ptr<LoadedBatch> batch,
                                        SecretAssignment assignment, std::shared_ptr<Run> run) {
  const auto context = std::make_shared<SecretRun>(services, std::move(batch), std::move(assignment), run);
  if (!services.router.AddInbox(context->assignment.run.id, context->inbox)) {
    throw EnvironmentError("this worker has already executed the run");
  }
  if (context->assignment.run.IsRepair()) {
    run->StartCoroutine(RepairCheckpoint(context));
    co_return;
  }
  StartInputSupply(context);
  if (context->party != kNoParty) run->StartCoroutine(EvaluateTask(context));
}

}  // namespace

WorkerJob::WorkerJob(WorkerServices& services, const JobEnvironment& environment, JobContent content,
                     const std::map<RunId, SavedRun>& saved_runs)
    : services_(services),
      environment_(environment),
      content_(std::make_shared<JobContent>(std::move(content))) {
  for (const auto& [id, run] : saved_runs) {
    if (run.job_id == content_->id && run.fingerprint == content_->fingerprint)
      unadopted_runs_[id] = {run.task, RunState::kDone};
  }
}

WorkerJob::~WorkerJob() {
  if (loading_ != nullptr) loading_->RequestStop();
  for (const Runs* runs : {&local_runs_, &secret_runs_}) {
    for (const auto& run : std::views::values(*runs)) run->RequestStop();
  }
  if (const auto batch = GetBatch()) services_.transport.GetEgressGate().RevokeBatch(batch->spec.batch_id);
}

JobReport WorkerJob::ApplyAssignment(const JobAssignment& assignment) {
  JobReport report{.fingerprint = content_->fingerprint, .loading = UpdateLoading()};
  if (!is_loaded_) return report;
  report.local_runs = UpdateRuns(assignment.local_runs, local_runs_);
  for (auto& [id, status] : report.local_runs) {
    if (IsActive(status.state))
      status.blocked_seconds =
          local_runs_.at(id)->GetProgressWatch().MeasureBlockedTime() / std::chrono::seconds(1);
  }
  report.local_runs.insert(unadopted_runs_.begin(), unadopted_runs_.end());
  if (content_->batch == nullptr) return report;
  report.secret_runs = UpdateRuns(assignment.secret_runs, secret_runs_);
  for (const auto& [task, disposal] : assignment.disposals) {
    try {
      content_->batch->checkpoints.DisposeCheckpoint(task, disposal);
    } catch (const EnvironmentError& error) {
      spdlog::warn(R"(event=checkpoint_not_removed job="{}" cause={:?})", content_->id, error.what());
    }
  }
  // Read after the runs' states, so that a run is never reported done without its checkpoint.
  report.checkpoints = content_->batch->checkpoints.ListRecords();
  return report;
}

// While it retries, the job keeps its failed status, so that the batch does not wait for this worker.
RunStatus WorkerJob::UpdateLoading() {
  const auto now = RuntimeClock::now();
  if (loading_ != nullptr && !loading_->HasPendingOperations()) {
    loading_status_ = std::exchange(loading_, nullptr)->GetStatus();
    is_loaded_ = loading_status_.state == RunState::kDone;
    if (!is_loaded_) loading_delay_.RecordFailure(now);
  }
  if (loading_ == nullptr && !is_loaded_ && !IsFatal(loading_status_.state) &&
      loading_delay_.IsElapsed(now)) {
    loading_ = std::make_shared<Run>(services_.runs, 0, fmt::format("job=\"{}\" kind=load", content_->id));
    loading_->StartCoroutine(LoadJob(services_, environment_, content_, loading_));
  }
  return loading_status_;
}

template <typename Assignment>
std::map<RunId, RunStatus> WorkerJob::UpdateRuns(const std::map<RunId, Assignment>& assignments, Runs& runs) {
  std::erase_if(runs, [&](const auto& entry) {
    if (assignments.contains(entry.first)) return false;
    entry.second->RequestStop();
    return true;
  });
  std::map<RunId, RunStatus> statuses;
  for (const auto& [id, assignment] : assignments) {
    std::shared_ptr<Run>& run = runs[id];
    if (run == nullptr) run = StartRun(id, assignment);
    statuses[id] = run->GetStatus();
  }
  return statuses;
}

std::shared_ptr<Run> WorkerJob::StartRun(RunId id, const LocalAssignment& assignment) {
  const std::string& name = content_->local_job->GetTasks().at(assignment.task).name;
  auto run =
      std::make_shared<Run>(services_.runs, assignment.task, DescribeRun(content_->id, "local", id, name));
  if (unadopted_runs_.erase(id) > 0) {
    run->BeginOperation()(nullptr);  // its outputs exist, so it is done
  } else {
    run->StartCoroutine(RunLocalTask(services_, content_, id, assignment, run));
  }
  return run;
}

std::shared_ptr<Run> WorkerJob::StartRun(RunId id, const SecretAssignment& assignment) {
  auto run = std::make_shared<Run>(services_.runs, assignment.task,
                                   DescribeRun(content_->id, assignment.run.IsRepair() ? "repair" : "secret",
                                               id, content_->batch->graph.DescribeTask(assignment.task)));
  run->StartCoroutine(StartSecretCoroutines(services_, content_->batch, assignment, run));
  return run;
}

}  // namespace tercet
