#include "local/task_database.h"

#include <spdlog/spdlog.h>

#include <format>
#include <utility>

#include "common/error.h"

namespace tercet {

void ThrowIfStopped(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw EnvironmentError("the local task was cancelled");
}

TaskDatabase::TaskDatabase(const std::filesystem::path& parent_directory, const std::stop_token& stop_token,
                           uint64_t memory_bytes)
    : directory_(parent_directory),
      connection_(DuckDbDatabase({.thread_count = 1,
                                  .memory_limit_bytes = memory_bytes,
                                  .temp_directory = directory_.GetPath() / "spill",
                                  .enable_external_access = true,
                                  .optimizers = ListAllowedOptimizers()})),
      stop_token_(stop_token),
      stop_callback_(stop_token, [this] { connection_.Cancel(); }) {
  // An exchange writes all of its buckets at once. The file cache would only evict hash tables.
  connection_.Execute("SET partitioned_write_max_open_files = 256; SET enable_external_file_cache = false");
}

DuckDbConnection& TaskDatabase::GetConnection() {
  ThrowIfStopped(stop_token_);
  return connection_;
}

bool TaskDatabase::RaiseMemoryLimit() {
  if (std::exchange(is_memory_limit_raised_, true)) return false;
  GetConnection().Execute(std::format("SET memory_limit = '{}B'", kMaxLocalTaskMemoryBytes));
  return true;
}

std::filesystem::path TaskDatabase::MakeTemporaryPath() {
  return directory_.GetPath() / std::to_string(path_count_++);
}

void RunWithDatabase(const std::filesystem::path& output_directory, const std::stop_token& stop_token,
                     const std::function<void(TaskDatabase&)>& run_task, uint64_t memory_bytes) {
  try {
    std::filesystem::create_directories(output_directory);
    TaskDatabase database(output_directory, stop_token, memory_bytes);
    run_task(database);
  } catch (const std::filesystem::filesystem_error& error) {
    throw EnvironmentError(error.what());
  } catch (const DuckDbError& error) {
    ThrowIfStopped(stop_token);
    spdlog::error("event=duckdb_failed cause={:?}", error.what());
    Check(error.GetKind() != DuckDbErrorKind::kStatement,
          "DuckDB rejected the SQL of a local task; the worker's log has the cause");
    throw EnvironmentError(error.GetKind() == DuckDbErrorKind::kOutOfMemory
                               ? "a local task exceeded its memory limit"
                               : "a local task failed in DuckDB; the worker's log has the cause");
  }
}

}  // namespace tercet
