#include "runtime/execution/run.h"

#include <spdlog/spdlog.h>

#include <system_error>

#include "common/duckdb.h"
#include "runtime/support/resource_errors.h"

namespace tercet {
namespace {

std::pair<RunState, std::string> ClassifyError(const std::exception_ptr& exception) {
  try {
    std::rethrow_exception(exception);
  } catch (const UnreadableInputError& error) {
    return {RunState::kInputFailed, error.what()};
  } catch (const EnvironmentError& error) {
    return {RunState::kFailed, error.what()};
  } catch (const std::system_error& error) {
    return {RunState::kFailed, error.what()};
  } catch (const std::bad_alloc& error) {
    return {RunState::kFailed, error.what()};
  } catch (const DuckDbError& error) {
    const bool is_retryable =
        error.GetKind() == DuckDbErrorKind::kOutOfMemory || error.GetKind() == DuckDbErrorKind::kEnvironment;
    return {is_retryable ? RunState::kFailed : RunState::kBroken, error.what()};
  } catch (const UserError& error) {
    return {RunState::kRejected, error.what()};
  } catch (const std::exception& error) {
    return {RunState::kBroken, error.what()};
  }
}

double GetSecondsSince(RuntimeClock::time_point time) {
  return std::chrono::duration<double>(RuntimeClock::now() - time).count();
}

}  // namespace

void RunGroup::WaitUntilIdle() {
  std::unique_lock lock(mutex_);
  idle_condition_.wait(lock, [this] { return operation_count_ == 0; });
}

Run::Run(RunGroup& group, TaskIndex task, std::string description)
    : group_(group), description_(std::move(description)), status_{.task = task} {
  spdlog::debug("event=run_started {}", description_);
}

Run::Completion Run::BeginOperation() {
  const std::scoped_lock lock(mutex_, group_.mutex_);
  ++operation_count_;
  ++group_.operation_count_;
  return [self = shared_from_this()](const std::exception_ptr& error) { self->FinishOperation(error); };
}

void Run::FinishOperation(const std::exception_ptr& error) {
  std::unique_lock lock(mutex_);
  const RunState old_state = status_.state;
  --operation_count_;
  if (IsActive(old_state) && error != nullptr) {
    std::tie(status_.state, status_.error) = ClassifyError(error);
    if (IsRetryable(status_.state) && IsDiskFullError(status_.error))
      group_.disk_full_time_ = RuntimeClock::now();
    if (IsRetryable(status_.state) && IsDiskFailureError(status_.error))
      group_.disk_failure_time_ = RuntimeClock::now();
    LogError();
  } else if (IsActive(old_state) && operation_count_ == 0) {
    status_.state = RunState::kDone;
    LogStep("run_done", start_time_);
  }
  const bool has_changed = status_.state != old_state || operation_count_ == 0;
  lock.unlock();
  if (error != nullptr) RequestStop();
  if (has_changed) group_.on_change_();

  const std::lock_guard group_lock(group_.mutex_);
  if (--group_.operation_count_ == 0) group_.idle_condition_.notify_all();
}

void Run::LogError() const {
  if (stop_source_.stop_requested() && IsRetryable(status_.state)) return LogStep("run_stopped", start_time_);
  spdlog::log(status_.state == RunState::kBroken ? spdlog::level::err : spdlog::level::warn,
              "event=run_failed {} seconds={:.4f} cause={:?}", description_, GetSecondsSince(start_time_),
              status_.error);
}

void Run::MarkEvaluating() {
  {
    const std::lock_guard lock(mutex_);
    if (status_.state != RunState::kStarted) return;
    status_.state = RunState::kEvaluating;
  }
  LogStep("run_has_inputs", start_time_);
  group_.on_change_();
}

void Run::SetRound(uint64_t round) {
  const std::lock_guard lock(mutex_);
  status_.round = round;
}

void Run::LogStep(std::string_view event, RuntimeClock::time_point start_time) const {
  spdlog::debug("event={} {} seconds={:.4f}", event, description_, GetSecondsSince(start_time));
}

RunStatus Run::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

bool Run::HasPendingOperations() const {
  const std::lock_guard lock(mutex_);
  return operation_count_ > 0;
}

void Run::CheckNotStopped() const {
  if (stop_source_.stop_requested()) throw EnvironmentError("the run was stopped");
}

}  // namespace tercet
