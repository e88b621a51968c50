// Estimates when a batch will finish, from public metadata and this coordinator's clock.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "runtime/runtime_coordinator.h"

namespace tercet {

struct FinishEstimate {
  double finished_fraction = 0;
  std::optional<double> remaining_seconds;  // std::nullopt until enough work has finished to tell
};

// A task's work is the bytes that the plan has it send, since the links bound a large batch. The rate is
// measured from the first sample with finished work, so that a queue, the owners' first scans or a restart of
// the coordinator do not distort it (journal/answer-delivery.md). Not thread-safe.
class FinishEstimator {
 public:
  using Clock = std::chrono::steady_clock;

  // `task_bytes` is indexed by stage.
  explicit FinishEstimator(std::vector<uint64_t> task_bytes = {}) : task_bytes_(std::move(task_bytes)) {}

  FinishEstimate AddSample(const std::vector<StageProgress>& stages, Clock::time_point time);

 private:
  std::vector<uint64_t> task_bytes_;
  double first_fraction_ = 0;
  Clock::time_point first_time_;
};

}  // namespace tercet
