#include "runtime/scheduling/standalone_job.h"

#include <fmt/format.h>

#include <ranges>
#include <utility>

#include "common/error.h"

namespace tercet {
namespace {

[[noreturn]] void ThrowFatalError(const RunStatus& status) {
  if (status.state == RunState::kRejected) throw UserError(status.error);
  throw InternalError(status.error);
}

}  // namespace

StandaloneJob::StandaloneJob(const JobKey& key, const LocalJobRequest& request)
    : key_(key),
      stall_timeout_(request.stall_timeout),
      reads_source_files_(!request.source_file_workers.empty()),
      scheduler_(key, request.job, request.source_file_workers, request.preferred_workers),
      has_finished_(request.job->GetTasks().size()) {
  for (const LocalOutput& output : request.outputs) required_tasks_.insert(output.task);
}

void StandaloneJob::ObserveWorkers(LiveWorkers& workers, RuntimeClock::time_point now) {
  for (const LiveWorker& worker : std::views::values(workers)) {
    const JobReport* report = worker.FindJob(key_);
    if (report != nullptr && IsFatal(report->loading.state)) loading_error_ = report->loading;
  }
  scheduler_.ObserveWorkers(workers, now);
}

void StandaloneJob::AssignRuns(LiveWorkers& workers, RuntimeClock::time_point now) {
  scheduler_.AssignRuns(required_tasks_, workers, now);
  DetectStall(workers, now);
}

// A run that takes long is no stall. So one is reported only at a repeated failure, for a blocked task,
// or while nothing runs.
void StandaloneJob::DetectStall(const LiveWorkers& workers, RuntimeClock::time_point now) {
  if (!stall_timeout_) return;
  for (TaskIndex task = 0; task < has_finished_.size(); ++task) {
    if (has_finished_[task] || scheduler_.FindHolder(task) == nullptr) continue;
    has_finished_[task] = true;
    stall_time_.reset();
  }
  const std::string& failures = scheduler_.GetFailureDescription();
  const bool has_new_failure =
      std::exchange(last_failure_description_, failures) != failures && !failures.empty();
  std::string cause = failures.empty() ? scheduler_.GetObstacle() : failures;
  // A delivery detects the loss of a worker with its files, and names that worker.
  if (cause.empty() && workers.empty() && !reads_source_files_) cause = "a running worker";
  if (cause.empty()) {
    stall_time_.reset();
    return;
  }
  if (!stall_time_) stall_time_ = now;
  const bool is_blocked = scheduler_.GetBlockedTime() >= std::max(*stall_timeout_, kMinBlockedTimeout);
  const bool is_failing = has_new_failure && scheduler_.GetBlockedTime() < kMinBlockedTimeout;
  const bool is_overdue = now - *stall_time_ >= *stall_timeout_;
  if (!is_blocked && !(is_overdue && (is_failing || scheduler_.CountActiveRuns() == 0))) return;
  stall_error_ = fmt::format("{}{} s, waiting for {}", kStallMessage,
                             std::chrono::ceil<std::chrono::seconds>(*stall_timeout_).count(), cause);
}

std::optional<std::vector<WorkerFile>> StandaloneJob::FindOutputs(
    const std::vector<LocalOutput>& outputs) const {
  if (loading_error_) ThrowFatalError(*loading_error_);
  std::vector<WorkerFile> files;
  for (const LocalOutput& output : outputs) {
    if (const auto held = scheduler_.FindOutput(output)) {
      files.push_back(held->file);
    } else if (const RunStatus* error = scheduler_.FindFatalError(output.task)) {
      ThrowFatalError(*error);
    }
  }
  if (files.size() == outputs.size()) return files;
  if (!stall_error_.empty()) throw EnvironmentError(stall_error_);
  return std::nullopt;
}

}  // namespace tercet
