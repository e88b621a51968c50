// The background threads of a coordinator. Each is level-triggered: it compares the log with the disk or the
// runtime, and closes the gap. Recovery is therefore the first iteration of the ordinary code.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <thread>

#include "log/query_log.h"

namespace tercet {

// Only FindPendingRecovery may be called concurrently.
class ServiceLoops {
 public:
  // The loops end once `stop_token` is stopped.
  ServiceLoops(QueryLog& log, std::stop_token stop_token) : log_(log), stop_token_(std::move(stop_token)) {}

  // Runs `iteration` while the log is ready: after each change of the log, and at the latest after
  // `interval`. An iteration that throws is logged and repeated.
  void StartLoop(std::string name, bool is_recovery, std::chrono::milliseconds interval,
                 std::function<void()> iteration);
  // The name of a loop with `is_recovery` that has yet to complete an iteration.
  std::optional<std::string> FindPendingRecovery() const;
  // Iterations may call FindPendingRecovery until it returns.
  void JoinLoops();

 private:
  struct Loop {
    std::string name;
    bool is_recovery = false;  // users wait for its first complete iteration
    std::atomic<bool> has_completed = false;
    std::jthread thread;
  };

  QueryLog& log_;
  std::stop_token stop_token_;
  std::list<Loop> loops_;
};

}  // namespace tercet
