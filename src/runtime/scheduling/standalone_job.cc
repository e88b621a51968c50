#include "runtime/scheduling/standalone_job.h"

#include <ranges>

#include "common/error.h"

namespace tercet {
namespace {

[[noreturn]] void ThrowFatalError(const RunStatus& status) {
  if (status.state == RunState::kRejected) throw UserError(status.error);
  throw InternalError(status.error);
}

}  // namespace

StandaloneJob::StandaloneJob(const JobKey& key, const LocalJobRequest& request)
    : key_(key), scheduler_(key, request.job, request.source_file_workers, request.preferred_workers) {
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
  if (files.size() < outputs.size()) return std::nullopt;
  return files;
}

}  // namespace tercet
