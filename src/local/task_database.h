// The embedded DuckDB of one task attempt.
#pragma once

#include <filesystem>
#include <functional>
#include <stop_token>
#include <string>

#include "common/duckdb.h"
#include "common/files.h"
#include "local/job.h"

namespace tercet {

// Throws EnvironmentError if a stop is requested.
void ThrowIfStopped(const std::stop_token& stop_token);

// Uses one thread, so that row order and floating-point sums repeat, and at first at most `memory_bytes`.
class TaskDatabase {
 public:
  // Temporary files go into a new subdirectory of `parent_directory`, which the destructor removes.
  TaskDatabase(const std::filesystem::path& parent_directory, const std::stop_token& stop_token,
               uint64_t memory_bytes = kLocalTaskMemoryBytes);

  // Throws EnvironmentError once a stop is requested. A statement that is already running throws DuckDbError.
  DuckDbConnection& GetConnection();
  const std::stop_token& GetStopToken() const { return stop_token_; }
  // For operators that cannot spill, such as quantiles. Returns false if the limit is at its maximum already.
  bool RaiseMemoryLimit();
  // A temporary path that does not exist yet.
  std::filesystem::path MakeTemporaryPath();

 private:
  TemporaryDirectory directory_;
  size_t path_count_ = 0;
  bool is_memory_limit_raised_ = false;
  DuckDbConnection connection_;
  std::stop_token stop_token_;
  std::stop_callback<std::function<void()>> stop_callback_;
};

// Calls `run_task` with a new database. Turns a DuckDbError that escapes it into the exceptions of
// LocalJob::RunTask, without DuckDB's text, which may quote values and goes to the log only (I6).
void RunWithDatabase(const std::filesystem::path& output_directory, const std::stop_token& stop_token,
                     const std::function<void(TaskDatabase&)>& run_task,
                     uint64_t memory_bytes = kLocalTaskMemoryBytes);

}  // namespace tercet
