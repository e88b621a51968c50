#include "local/job_runner.h"

#include <atomic>
#include <future>
#include <thread>

namespace tercet {

std::filesystem::path GetJobOutputPath(const std::filesystem::path& directory, LocalOutput output) {
  return GetOutputPath(directory / std::to_string(output.task), output.output);
}

void RunJob(const LocalJob& job, const SegmentStore* store, const std::filesystem::path& directory,
            size_t thread_count) {
  const std::vector<LocalTask>& tasks = job.GetTasks();
  std::vector<std::shared_future<void>> results;
  std::vector<std::packaged_task<void()>> attempts;
  for (size_t index = 0; index < tasks.size(); ++index) {
    attempts.emplace_back([&, index] {
      LocalTaskFiles files{.output_directory = directory / std::to_string(index)};
      for (const LocalOutput& input : tasks[index].inputs) {
        std::shared_future<void>(results[input.task]).get();
        files.inputs.push_back(GetJobOutputPath(directory, input));
      }
      for (const std::string& id : tasks[index].segments) files.segments.push_back(store->GetSegmentPath(id));
      job.RunTask(index, files, {});
    });
    results.push_back(attempts.back().get_future());
  }
  // Tasks start in topological order, so a task waits only for tasks that have started.
  std::atomic<size_t> next_task = 0;
  {
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (size_t i = 0; i < thread_count; ++i) {
      threads.emplace_back([&] {
        for (size_t index = next_task++; index < tasks.size(); index = next_task++) attempts[index]();
      });
    }
  }
  for (const auto& result : results) result.get();
}

}  // namespace tercet
