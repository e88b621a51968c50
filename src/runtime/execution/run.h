// One run on one worker: its state, and the concurrent operations that it consists of.
#pragma once

#include <atomic>
#include <condition_variable>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "common/error.h"
#include "common/progress_watch.h"
#include "runtime/records.h"
#include "runtime/support/detached_coroutine.h"
#include "runtime/timeouts.h"

namespace tercet {

// A local output that a run reads is missing or corrupt.
class UnreadableInputError : public EnvironmentError {
 public:
  using EnvironmentError::EnvironmentError;
};

// The runs of one worker. Thread-safe.
class RunGroup {
 public:
  // `on_change` is called, from any thread, when the state of a run changes. It must not block.
  explicit RunGroup(std::function<void()> on_change) : on_change_(std::move(on_change)) {}

  // Returns once no run has a pending operation.
  void WaitUntilIdle();
  // Whether a run has failed for lack of disk space since `time`.
  bool WasDiskFullSince(RuntimeClock::time_point time) const { return disk_full_time_.load() >= time; }
  bool HasDiskFailedSince(RuntimeClock::time_point time) const { return disk_failure_time_.load() >= time; }

 private:
  friend class Run;

  const std::function<void()> on_change_;
  std::mutex mutex_;
  std::condition_variable idle_condition_;
  std::atomic<RuntimeClock::time_point> disk_full_time_ = RuntimeClock::time_point::min();
  std::atomic<RuntimeClock::time_point> disk_failure_time_ = RuntimeClock::time_point::min();
  size_t operation_count_ = 0;
};

// A run is kDone when its last operation succeeds. The first error decides its state and stops its other
// operations. Thread-safe. Create it with std::make_shared.
class Run : public std::enable_shared_from_this<Run> {
 public:
  // Reports the end of one operation, with its exception or null. Call it exactly once.
  using Completion = std::function<void(const std::exception_ptr&)>;

  // `description` holds the key=value pairs that identify the run in the log.
  Run(RunGroup& group, TaskIndex task, std::string description);

  // Begin an operation before the one that causes it completes.
  Completion BeginOperation();
  void StartCoroutine(DetachedCoroutine coroutine) { std::move(coroutine).Start(BeginOperation()); }
  void MarkEvaluating();
  // Does not call `on_change`: the next report includes it.
  void SetRound(uint64_t round);
  // Logs, at the debug level, that a step which began at `start_time` has ended.
  void LogStep(std::string_view event, RuntimeClock::time_point start_time) const;
  void RequestStop() { stop_source_.request_stop(); }

  ProgressWatch& GetProgressWatch() { return progress_watch_; }
  RunStatus GetStatus() const;
  bool HasPendingOperations() const;
  std::stop_token GetStopToken() const { return stop_source_.get_token(); }
  // Throws EnvironmentError after RequestStop or an error.
  void CheckNotStopped() const;

 private:
  void FinishOperation(const std::exception_ptr& error);
  void LogError() const;

  RunGroup& group_;
  const std::string description_;
  const RuntimeClock::time_point start_time_ = RuntimeClock::now();
  std::stop_source stop_source_;
  ProgressWatch progress_watch_;
  mutable std::mutex mutex_;
  RunStatus status_;
  size_t operation_count_ = 0;
};

}  // namespace tercet
