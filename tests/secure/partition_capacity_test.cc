#include "secure/partition_capacity.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tercet {
namespace {

// log2 of the probability that a binomial variable exceeds `capacity`.
double ComputeLogTail(double trial_count, double probability, size_t capacity) {
  double tail = 0;
  for (size_t index = capacity + 1; index <= capacity + 5000; ++index) {
    const auto count = static_cast<double>(index);
    tail += std::exp(std::lgamma(trial_count + 1) - std::lgamma(count + 1) -
                     std::lgamma(trial_count - count + 1) + count * std::log(probability) +
                     (trial_count - count) * std::log1p(-probability));
  }
  return std::log2(tail);
}

TEST(PartitionCapacityTest, OverflowIsNegligibleByTheExactDistribution) {
  for (const size_t key_count : {10'000, 1'000'000, 15'000'000}) {
    for (const size_t partition_count : {16, 1024}) {
      const size_t capacity = GetPartitionCapacity(key_count, partition_count);
      EXPECT_LT(ComputeLogTail(key_count, 1.0 / partition_count, capacity) + std::log2(partition_count), -50);
    }
  }
}

TEST(PartitionCapacityTest, SlackIsSmallForLargePartitions) {
  EXPECT_LT(GetPartitionCapacity(16'384 * 1024, 1024), 16'384 * 1.08);
}

TEST(PartitionCapacityTest, LiesBetweenOneAndTheKeyCount) {
  EXPECT_EQ(GetPartitionCapacity(0, 4), 1);
  EXPECT_EQ(GetPartitionCapacity(5, 4), 5);
  EXPECT_EQ(GetPartitionCapacity(1000, 1), 1000);
}

}  // namespace
}  // namespace tercet
