#include "server/coordinator/finish_estimator.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr double kMinMeasuredFraction = 0.05;
constexpr std::chrono::seconds kMinMeasuredTime{1};

}  // namespace

FinishEstimate FinishEstimator::AddSample(const std::vector<StageProgress>& stages, Clock::time_point time) {
  uint64_t finished_bytes = 0;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < std::min(stages.size(), task_bytes_.size()); ++index) {
    finished_bytes += stages[index].finished_task_count * task_bytes_[index];
    total_bytes += stages[index].task_count * task_bytes_[index];
  }
  if (finished_bytes == 0) return {};
  const double fraction = static_cast<double>(finished_bytes) / static_cast<double>(total_bytes);
  // The fraction falls if checkpoints are lost.
  if (first_fraction_ == 0 || fraction < first_fraction_) {
    first_fraction_ = fraction;
    first_time_ = time;
  }
  const std::chrono::duration<double> measured_time = time - first_time_;
  const double measured_fraction = fraction - first_fraction_;
  if (measured_fraction < kMinMeasuredFraction || measured_time < kMinMeasuredTime) return {fraction};
  return {fraction, measured_time.count() * (1 - fraction) / measured_fraction};
}

}  // namespace tercet
