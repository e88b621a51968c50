// Tells an operation that is blocked, as in a system call on a hung disk, from one that takes long: the
// threads and processes of a blocked one use no CPU time.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <list>
#include <mutex>
#include <optional>

namespace tercet {

// Thread-safe. It must outlive its scopes.
class ProgressWatch {
 public:
  // While it lives, the calling thread works for `watch`, which may be null. With a `child_id`, the thread
  // only polls that process, whose CPU time counts instead.
  class Scope {
   public:
    explicit Scope(ProgressWatch* watch, std::optional<pid_t> child_id = std::nullopt);
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    friend class ProgressWatch;

    ProgressWatch* const watch_;
    Scope* const outer_scope_;
    std::optional<clockid_t> clock_id_;
    bool has_inner_scope_ = false;  // of the same watch
  };

  // That of the calling thread's innermost Scope, or null.
  static ProgressWatch* FindCurrentWatch();

  // The time for which consecutive calls have seen no progress. Call it at least every 2 s: a longer interval
  // counts as 2 s, because the whole process may have been paused.
  std::chrono::milliseconds MeasureBlockedTime();

 private:
  using Clock = std::chrono::steady_clock;

  std::mutex mutex_;
  std::list<const Scope*> scopes_;
  std::chrono::nanoseconds cpu_time_{};
  Clock::time_point sample_time_ = Clock::now();
  Clock::duration blocked_time_{};
};

}  // namespace tercet
