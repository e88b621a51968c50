// The sizes of the computing parties' messages follow from the manifests (I2).
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/leakage/support/local_workload.h"
#include "tests/leakage/support/two_sample_tests.h"

namespace tercet {
namespace {

using testing::Optional;

// The size of each message of one run, in order.
std::vector<size_t> MeasureMessages(const BatchPlan& plan, const DataSet& data_set, uint64_t seed) {
  std::vector<size_t> sizes;
  const auto record_size = [&](const TappedMessage& tapped) {
    sizes.push_back(tapped.message->bytes.size());
  };
  RunProgram(plan.program, ComputeInputs(plan, data_set), {.seed = seed, .tap = record_size});
  return sizes;
}

// Each link's bytes and the rounds, with the published manifests. Run i has the seed `get_seed(i)`.
ValueSample SampleTraffic(Policy policy, const DataSet& data_set,
                          const std::function<uint64_t(size_t)>& get_seed) {
  constexpr size_t kRunCount = 40;
  const BatchPlan plan =
      CompileQueries(policy, {kTopQuery}, std::nullopt, {.recipient = "office", .partition_rows = 500});
  const InputProvider inputs = ComputeInputs(plan, data_set);
  ValueSample sample;
  for (size_t run = 0; run < kRunCount; ++run) {
    const ProgramCost cost = RunProgram(plan.program, inputs, {.seed = get_seed(run)}).cost;
    sample["rounds"].push_back(cost.round_count);
    for (int sender = 0; sender < kPartyCount; ++sender) {
      for (const int receiver : {GetPreviousParty(sender), GetNextParty(sender)})
        sample[fmt::format("bytes from {} to {}", sender, receiver)].push_back(
            cost.link_bytes[sender][receiver]);
    }
  }
  return sample;
}

// The first difference between `varied`, the traffic for kVariedData, and that for another data set.
std::optional<std::string> CompareWithOtherData(Policy policy, const ValueSample& varied,
                                                const std::function<uint64_t(size_t)>& get_seed) {
  for (const DataSet& data_set : {kTiedData, kSparseData}) {
    if (auto difference = FindDistributionDifference(varied, SampleTraffic(policy, data_set, get_seed)))
      return difference;
  }
  return std::nullopt;
}

class MessageSizeTest : public testing::TestWithParam<Policy> {};

// Sorts of few rows compare all pairs, so the shuffle has no effect on sizes.
TEST_P(MessageSizeTest, EveryMessageOfASmallBatchHasAFixedSize) {
  const BatchPlan plan = CompileQueries(GetParam(), ListWorkloadQueries(), kMaxOwnerRowCount);
  const std::vector<size_t> expected = MeasureMessages(plan, kVariedData, 1);
  EXPECT_EQ(MeasureMessages(plan, kTiedData, 2), expected);
  EXPECT_EQ(MeasureMessages(plan, kSparseData, 3), expected);
}

TEST(PlantedSizeLeakTest, DetectsBoundsThatFollowTheData) {
  EXPECT_NE(MeasureMessages(CompileQueries(Policy::kHybrid, {kSelectiveQuery}, 6), kVariedData, 1),
            MeasureMessages(CompileQueries(Policy::kHybrid, {kSelectiveQuery}, 1), kSparseData, 1));
}

TEST_P(MessageSizeTest, LargeSortsHaveOneDistributionOfSizes) {
  const ValueSample varied = SampleTraffic(GetParam(), kVariedData, [](size_t run) { return run; });
  const std::vector<uint64_t>& byte_counts = varied.at("bytes from 0 to 1");
  ASSERT_LT(std::ranges::min(byte_counts), std::ranges::max(byte_counts)) << "no size is randomized";
  EXPECT_EQ(CompareWithOtherData(GetParam(), varied, [](size_t run) { return 1000 + run; }), std::nullopt);
}

TEST(PlantedSizeLeakTest, DetectsAConstantShuffle) {
  const auto get_seed = [](size_t) { return 1; };
  EXPECT_THAT(
      CompareWithOtherData(Policy::kHybrid, SampleTraffic(Policy::kHybrid, kVariedData, get_seed), get_seed),
      Optional(testing::HasSubstr("differ")));
}

INSTANTIATE_TEST_SUITE_P(BothPolicies, MessageSizeTest, testing::Values(Policy::kHybrid, Policy::kStrict),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tercet
