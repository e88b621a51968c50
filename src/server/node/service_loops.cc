#include "server/node/service_loops.h"

#include <spdlog/spdlog.h>

#include "common/threads.h"

namespace tercet {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kLogReadinessTimeout{500};
constexpr milliseconds kLoopRetryInterval{100};

}  // namespace

void ServiceLoops::StartLoop(std::string name, bool is_recovery, milliseconds interval,
                             std::function<void()> iteration) {
  Loop& loop = loops_.emplace_back(std::move(name), is_recovery);
  loop.thread = std::jthread([this, &loop, interval, iteration = std::move(iteration)] {
    std::string last_error;
    while (!stop_token_.stop_requested()) {
      if (!log_.WaitForState([](const LogState&) { return true; }, kLogReadinessTimeout)) continue;
      const uint64_t index = log_.GetIndex();
      try {
        iteration();
        loop.has_completed = true;
        last_error.clear();
        log_.WaitForState([&](const LogState& state) { return state.GetIndex() != index; }, interval);
      } catch (const std::exception& error) {
        if (!SleepFor(kLoopRetryInterval, stop_token_) || last_error == error.what()) continue;
        last_error = error.what();
        spdlog::warn("event=retrying activity=\"{}\" cause={:?}", loop.name, last_error);
      }
    }
  });
}

std::optional<std::string> ServiceLoops::FindPendingRecovery() const {
  for (const Loop& loop : loops_) {
    if (loop.is_recovery && !loop.has_completed) return loop.name;
  }
  return std::nullopt;
}

void ServiceLoops::JoinLoops() {
  for (Loop& loop : loops_) {
    if (loop.thread.joinable()) loop.thread.join();
  }
  loops_.clear();
}

}  // namespace tercet
