#include "runtime/execution/local_run.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "runtime/execution/saved_outputs.h"

namespace tercet {
namespace {

// The worker then stops reporting the segment, so the task moves to the other replica.
void RemoveCorruptSegments(SegmentStore& store, const std::vector<std::string>& segments) {
  for (const std::string& segment : segments) {
    if (!store.HasSegment(segment) || store.VerifySegment(segment)) continue;
    spdlog::error("event=corrupt_segment_removed segment={}", segment);
    store.RemoveSegment(segment);
  }
}

}  // namespace

DetachedCoroutine RunLocalTask(WorkerServices& services, std::shared_ptr<const JobContent> job, RunId id,
                               LocalAssignment assignment, std::shared_ptr<Run> run) {
  co_await services.local_pool.SwitchThread();
  const ProgressWatch::Scope progress_scope(&run->GetProgressWatch());  // no co_await may follow
  run->CheckNotStopped();
  const LocalTask& task = job->local_job->GetTasks().at(assignment.task);
  if (assignment.inputs.size() != task.inputs.size() || assignment.segments.size() != task.segments.size()) {
    throw EnvironmentError("the assignment refers to a run that this worker has dropped");
  }
  LocalTaskFiles files{.output_directory = services.files.GetRunDirectory(id)};
  const std::filesystem::path copy_directory = files.output_directory / "copies";
  files.inputs =
      services.files.ObtainFiles(assignment.inputs, copy_directory / "input-", run->GetStopToken());
  files.segments =
      services.files.ObtainFiles(assignment.segments, copy_directory / "segment-", run->GetStopToken());
  run->MarkEvaluating();

  try {
    job->local_job->RunTask(assignment.task, files, run->GetStopToken());
  } catch (const EnvironmentError&) {
    run->CheckNotStopped();
    RemoveCorruptSegments(services.segments, task.segments);
    throw;
  }
  GetSystemFileSystem().Remove(copy_directory);
  if (job->saved_tasks.contains(assignment.task))
    SaveRun(files.output_directory, {job->id, job->fingerprint, assignment.task, task.output_count});
}

}  // namespace tercet
