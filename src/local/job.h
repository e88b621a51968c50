// Cleartext work of one owner, as a graph of tasks that read and write files.
//
// A job is a function of its constructor's arguments, so the coordinator and each worker construct their own
// copy and name tasks by index. The scheduler decides where a task runs, and copies its inputs there. No
// file of a job may leave the owner's organization.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

namespace tercet {

// A task occupies one core. DuckDB spills to the output directory above the task's memory limit, by default
// this.
inline constexpr uint64_t kLocalTaskMemoryBytes = uint64_t{512} << 20;

// Names one output file of a task.
struct LocalOutput {
  size_t task = 0;
  size_t output = 0;

  auto operator<=>(const LocalOutput&) const = default;
};

struct LocalTask {
  std::string name;                   // for status and logs; holds no private value
  std::vector<LocalOutput> inputs;    // of tasks with smaller indexes
  std::vector<std::string> segments;  // IDs of the snapshot segments that the task reads
  // SnapshotJob only: the index of the source file that the task reads, on the worker that has that file.
  std::optional<size_t> source_file;
  size_t output_count = 0;
  uint64_t memory_bytes = kLocalTaskMemoryBytes;
  // Tasks of one kind take a time that is proportional to their weight. The scheduler finds slow runs by
  // that.
  size_t kind = 0;
  uint64_t weight = 1;
};

// The files of one attempt of a task, on the worker that runs it.
struct LocalTaskFiles {
  std::vector<std::filesystem::path> inputs;    // parallel to LocalTask::inputs
  std::vector<std::filesystem::path> segments;  // parallel to LocalTask::segments
  // Used by this attempt alone, and created if missing. It also holds temporary files during the attempt.
  std::filesystem::path output_directory;
};

inline std::filesystem::path GetOutputPath(const std::filesystem::path& output_directory, size_t output) {
  return output_directory / std::to_string(output);
}

// The limit of a query task after a statement has failed for lack of memory.
inline constexpr uint64_t kMaxLocalTaskMemoryBytes = uint64_t{3} << 30;

// Immutable and thread-safe.
class LocalJob {
 public:
  virtual ~LocalJob() = default;

  // In topological order, which is also the preferred order of execution.
  virtual const std::vector<LocalTask>& GetTasks() const = 0;

  // Writes the task's outputs, unsynced, to GetOutputPath(files.output_directory, i). Blocks the calling
  // thread. Every attempt writes the same rows in the same order, so the outputs of attempts may be mixed.
  // Throws EnvironmentError if a file is missing or corrupt, if the disk fails, or if `stop_token` ends the
  // attempt; the caller then removes the output directory.
  virtual void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const = 0;
};

}  // namespace tercet
