#include "local/task_database.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "common/encryption/state_encryption.h"
#include "common/error.h"
#include "common/sql_type.h"
#include "plan/expression_traits.h"

namespace tercet {
namespace {

constexpr size_t kMaxIdleDatabaseCount = 3;
constexpr uint64_t kUnlimitedSpillBytes = uint64_t{1} << 50;

struct IdleDatabases {
  std::mutex mutex;
  std::vector<ReusableDatabase> databases;
};

// Never destroyed, because DuckDB's own static objects may be destroyed first.
IdleDatabases& GetIdleDatabases() {
  static auto* idle = new IdleDatabases;
  return *idle;
}

ReusableDatabase TakeDatabase() {
  IdleDatabases& idle = GetIdleDatabases();
  if (const std::lock_guard lock(idle.mutex); !idle.databases.empty()) {
    ReusableDatabase database = std::move(idle.databases.back());
    idle.databases.pop_back();
    return database;
  }
  DuckDbDatabase database(
      {.thread_count = 1, .enable_external_access = true, .optimizers = ListAllowedOptimizers()});
  // The file cache would only evict hash tables.
  DuckDbConnection(database).Execute("SET enable_external_file_cache = false");
  return {database};
}

// DuckDbErrorKind::kStatement does not suffice: a value can cause a syntax error in a LIKE pattern, or a
// "Not implemented" error in time_bucket.
bool IsInternalError(std::string_view message) {
  constexpr std::array kPrefixes = {"Parser Error", "Binder Error", "Catalog Error", "INTERNAL Error"};
  return std::ranges::any_of(kPrefixes, [&](const char* prefix) { return message.starts_with(prefix); });
}

}  // namespace

bool CanAllocate(size_t byte_count) {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return address != MAP_FAILED && munmap(address, byte_count) == 0;
}

void ThrowIfStopped(const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw EnvironmentError("the local task was cancelled");
}

TaskDatabase::TaskDatabase(const std::filesystem::path& parent_directory, const std::stop_token& stop_token,
                           const TaskLimits& limits)
    : limits_(limits),
      directory_(parent_directory),
      database_(TakeDatabase()),
      connection_(database_.instance),
      stop_token_(stop_token),
      stop_callback_(stop_token, [this] { connection_.Cancel(); }) {
  SetMemoryLimit(limits.memory_bytes);
  // An encrypted file needs no second tag from DuckDB's slower cipher.
  if (GetStateEncryption())
    connection_.Execute(
        fmt::format("SET temp_file_encryption = {}", !IsEncryptedPath(directory_.GetPath().native())));
  connection_.Execute(fmt::format(
      "SET temp_directory = {}; SET max_temp_directory_size = '{}B'; CREATE SCHEMA task; USE task",
      QuoteString((directory_.GetPath() / "spill").string()),
      limits.spill_bytes.value_or(kUnlimitedSpillBytes)));
}

void TaskDatabase::ReleaseForReuse() {
  if (has_failed_statement_) return;  // its aggregate states end with the database (common/pooled_state.h)
  try {
    // DuckDB refuses to change a temporary directory that it has used.
    connection_.Execute("SET temp_directory = ''; USE main; DROP SCHEMA task CASCADE");
    if (!connection_.QueryRows("FROM duckdb_memory() WHERE memory_usage_bytes > 0").rows.empty()) return;
  } catch (const DuckDbError&) {
    return;
  }
  IdleDatabases& idle = GetIdleDatabases();
  const std::lock_guard lock(idle.mutex);
  if (idle.databases.size() < kMaxIdleDatabaseCount) idle.databases.push_back(database_);
}

DuckDbConnection& TaskDatabase::GetConnection() {
  ThrowIfStopped(stop_token_);
  return connection_;
}

std::optional<QueryError> TaskDatabase::CatchQueryError(const std::function<void()>& run_sql) {
  std::set<DuckDbErrorKind> earlier_kinds;
  while (true) {
    using enum DuckDbErrorKind;
    try {
      if (earlier_kinds.contains(kLimitExceeded)) {
        RunWithMaxMemory(run_sql);
      } else {
        run_sql();
      }
      return std::nullopt;
    } catch (const DuckDbError& error) {
      has_failed_statement_ = true;
      const DuckDbErrorKind kind = error.GetKind();
      const std::string message = error.what();
      // DuckDB reports a damaged temporary file as invalid input.
      const bool names_file = message.find(directory_.GetPath().string()) != std::string::npos;
      if (kind == kInterrupted || kind == kOutOfMemory || kind == kEnvironment ||
          (names_file && kind == kData && message.starts_with("Invalid Input")))
        throw;
      // DuckDB's codecs report a failed allocation as an unclassified error.
      if (kind == kUnclassified && !CanAllocate(limits_.memory_bytes)) throw;
      const bool may_succeed = kind == kUnclassified || kind == kLimitExceeded;
      if (!may_succeed || !earlier_kinds.insert(kind).second)
        return QueryError{kind == kLimitExceeded || message.ends_with(kBoundExceededMessage), message,
                          IsInternalError(message)};
    }
  }
}

void TaskDatabase::RunWithMaxMemory(const std::function<void()>& run_sql) {
  static std::timed_mutex mutex;
  std::unique_lock lock(mutex, std::defer_lock);
  while (!lock.try_lock_until(std::chrono::system_clock::now() + std::chrono::milliseconds(100)))
    ThrowIfStopped(stop_token_);
  const auto set_limit = [&](bool has_max_memory) {
    has_max_memory_ = has_max_memory;
    try {
      SetMemoryLimit(has_max_memory ? limits_.max_memory_bytes : limits_.memory_bytes);
    } catch (const DuckDbError& error) {
      // Aggregate states that DuckDB has leaked can exceed the lower limit.
      if (has_max_memory || error.GetKind() != DuckDbErrorKind::kLimitExceeded) throw;
    }
  };
  set_limit(true);
  try {
    run_sql();
  } catch (const DuckDbError&) {
    set_limit(false);
    throw;
  }
  set_limit(false);
}

void TaskDatabase::SetMemoryLimit(uint64_t byte_count) {
  DuckDbConnection& connection = GetConnection();
  // The statement calls malloc_trim, which locks each arena of the process in turn and releases its free
  // pages.
  if (std::exchange(database_.memory_limit_bytes, 0) != byte_count)
    connection.Execute(fmt::format("SET memory_limit = '{}B'", byte_count));
  database_.memory_limit_bytes = byte_count;
}

void TaskDatabase::ReserveUntrackedMemory(uint64_t byte_count) {
  constexpr uint64_t kSlackDivisor = 4;
  if (byte_count <= limits_.memory_bytes / kSlackDivisor) return;
  const uint64_t min_tracked_bytes = std::min(limits_.memory_bytes, limits_.max_memory_bytes / 4);
  if (!has_max_memory_ || byte_count + min_tracked_bytes > limits_.max_memory_bytes) {
    throw DuckDbError(fmt::format("a statement collects {} or more bytes of values", byte_count),
                      DuckDbErrorKind::kLimitExceeded);
  }
  SetMemoryLimit(limits_.max_memory_bytes - byte_count);
}

std::filesystem::path TaskDatabase::MakeTemporaryPath() {
  return directory_.GetPath() / std::to_string(path_count_++);
}

void TaskDatabase::RunFileChecks() const {
  for (const auto& check_file : file_checks_) check_file();
}

void RunWithDatabase(const std::filesystem::path& output_directory, const std::stop_token& stop_token,
                     const std::function<void(TaskDatabase&)>& run_task, const TaskLimits& limits) {
  try {
    std::filesystem::create_directories(output_directory);
    TaskDatabase database(output_directory, stop_token, limits);
    run_task(database);
    database.RunFileChecks();
    database.ReleaseForReuse();
  } catch (const std::filesystem::filesystem_error& error) {
    throw EnvironmentError(error.what());
  } catch (const DuckDbError& error) {
    ThrowIfStopped(stop_token);
    spdlog::error("event=duckdb_failed cause={:?}", error.what());
    Check(error.GetKind() != DuckDbErrorKind::kStatement,
          "DuckDB rejected the SQL of a local task; the worker's log has the cause");
    if (error.GetKind() == DuckDbErrorKind::kOutOfMemory)
      throw EnvironmentError("the worker is out of memory");
    throw EnvironmentError(error.GetKind() == DuckDbErrorKind::kLimitExceeded
                               ? "a local task exceeded its memory limit"
                               : "a local task failed in DuckDB; the worker's log has the cause");
  }
}

}  // namespace tercet
