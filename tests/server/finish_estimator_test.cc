#include "server/coordinator/finish_estimator.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(FinishEstimatorTest, ExtrapolatesBytesFromTheFirstFinishedWork) {
  FinishEstimator estimator({90, 1});
  const auto add_sample = [&](uint64_t large_task_count, uint64_t small_task_count, int second) {
    return estimator.AddSample({{10, large_task_count}, {100, small_task_count}},
                               FinishEstimator::Clock::time_point(std::chrono::seconds(second)));
  };
  EXPECT_FALSE(add_sample(0, 0, 0).remaining_seconds);
  EXPECT_FALSE(add_sample(0, 100, 500).remaining_seconds);
  const FinishEstimate estimate = add_sample(3, 100, 530);
  EXPECT_DOUBLE_EQ(estimate.finished_fraction, 0.37);
  EXPECT_NEAR(estimate.remaining_seconds.value(), 70, 1e-9);
  EXPECT_FALSE(add_sample(0, 10, 540).remaining_seconds);  // after the loss of checkpoints
}

}  // namespace
}  // namespace tercet
