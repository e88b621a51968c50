#include "common/progress_watch.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <utility>

namespace tercet {
namespace {

constexpr std::chrono::seconds kMaxSampleInterval{2};

struct ThreadState {
  ProgressWatch::Scope* scope = nullptr;
};

ThreadState& GetThreadState() {
  thread_local ThreadState state;
  return state;
}

}  // namespace

ProgressWatch::Scope::Scope(ProgressWatch* watch, std::optional<pid_t> child_id)
    : watch_(watch), outer_scope_(GetThreadState().scope) {
  if (watch_ == nullptr) return;
  clockid_t clock_id = 0;
  if ((child_id ? clock_getcpuclockid(*child_id, &clock_id)
                : pthread_getcpuclockid(pthread_self(), &clock_id)) == 0)
    clock_id_ = clock_id;
  const std::scoped_lock lock(watch_->mutex_);
  watch_->scopes_.push_back(this);
  if (outer_scope_ != nullptr && outer_scope_->watch_ == watch_) outer_scope_->has_inner_scope_ = true;
  GetThreadState().scope = this;
}

ProgressWatch::Scope::~Scope() {
  if (watch_ == nullptr) return;
  const std::scoped_lock lock(watch_->mutex_);
  watch_->scopes_.remove(this);
  if (outer_scope_ != nullptr && outer_scope_->watch_ == watch_) outer_scope_->has_inner_scope_ = false;
  GetThreadState().scope = outer_scope_;
}

ProgressWatch* ProgressWatch::FindCurrentWatch() {
  const Scope* scope = GetThreadState().scope;
  return scope == nullptr ? nullptr : scope->watch_;
}

std::chrono::milliseconds ProgressWatch::MeasureBlockedTime() {
  const std::scoped_lock lock(mutex_);
  std::chrono::nanoseconds cpu_time{};
  for (const Scope* scope : scopes_) {
    if (timespec time{};
        !scope->has_inner_scope_ && scope->clock_id_ && clock_gettime(*scope->clock_id_, &time) == 0)
      cpu_time += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }
  const Clock::time_point now = Clock::now();
  blocked_time_ += std::min<Clock::duration>(now - std::exchange(sample_time_, now), kMaxSampleInterval);
  if (std::exchange(cpu_time_, cpu_time) != cpu_time) blocked_time_ = {};
  return std::chrono::floor<std::chrono::milliseconds>(blocked_time_);
}

}  // namespace tercet
