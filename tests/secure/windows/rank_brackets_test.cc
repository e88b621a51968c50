#include "secure/windows/rank_brackets.h"

#include <gtest/gtest.h>

#include <cmath>

namespace tercet {
namespace {

constexpr SelectionInput kLargeInput{.shape = {100, 10000}, .group_count = 4};

// probabilities[k] is the Poisson probability of k, far enough into the tail that the rest is negligible.
std::vector<double> ListPoissonProbabilities(double mean) {
  std::vector<double> probabilities(static_cast<size_t>(mean + 15 * std::sqrt(mean) + 60));
  double logarithm = -mean;
  for (size_t count = 0; count < probabilities.size(); ++count) {
    probabilities[count] = std::exp(logarithm);
    logarithm += std::log(mean / static_cast<double>(count + 1));
  }
  return probabilities;
}

// The probability that a bracket misses the quantile, if the sampled rows before and after it are Poisson.
double ComputeMissProbability(SampleRank start, SampleRank end, double fraction, double mean_sample_size) {
  const std::vector<double> before = ListPoissonProbabilities(fraction * mean_sample_size);
  const std::vector<double> after = ListPoissonProbabilities((1 - fraction) * mean_sample_size);
  double probability = 0;
  for (int64_t rank = 0; rank < std::ssize(before); ++rank) {
    for (int64_t rest = 0; rest < std::ssize(after); ++rest) {
      const auto is_reached = [&](SampleRank boundary) {
        return kRankDenominator * (rank - boundary.offset) >= boundary.slope * (rank + rest);
      };
      if (!is_reached(start) || is_reached(end)) probability += before[rank] * after[rest];
    }
  }
  return probability;
}

TEST(RankBracketsTest, MissesAQuantileWithNegligibleProbabilityAtAnyGroupSize) {
  const std::vector<double> fractions = {0, 0.01, 0.5, 0.9, 1};
  const std::optional<RankBrackets> brackets =
      BracketQuantiles({.shape = {20, 10000}, .group_count = 4}, fractions);
  ASSERT_TRUE(brackets);
  for (size_t index = 0; index < fractions.size(); ++index) {
    for (const double mean_sample_size : {1, 300, 3000}) {
      EXPECT_LT(ComputeMissProbability(brackets->boundaries[2 * index], brackets->boundaries[2 * index + 1],
                                       fractions[index], mean_sample_size),
                0x1p-50)
          << fractions[index] << " of " << mean_sample_size;
    }
  }
}

TEST(RankBracketsTest, KeepsASmallPartOfALargeInput) {
  EXPECT_LT(BracketQuantiles(kLargeInput, {0.5}).value_or(RankBrackets{.capacity = SIZE_MAX}).capacity, 1500);
  EXPECT_LT(BracketFirstRows(kLargeInput, 10).value_or(RankBrackets{.capacity = SIZE_MAX}).capacity, 250);
}

TEST(RankBracketsTest, DeclinesIfFewRowsWouldBeDropped) {
  EXPECT_FALSE(BracketQuantiles({.shape = {4, 1000}, .group_count = 12}, {0.5}));
  EXPECT_FALSE(BracketFirstRows(kLargeInput, 100000));
  EXPECT_FALSE(BracketFirstRows(kLargeInput, UINT64_MAX));
}

}  // namespace
}  // namespace tercet
