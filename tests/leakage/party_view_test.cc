// A computing party's view does not depend on the other organizations' data (I4).
#include "tests/leakage/support/party_view.h"

#include <gmock/gmock.h>

#include <random>

#include "tests/leakage/support/local_workload.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Optional;

// `data_policy` selects the data set that is compared with kVariedData.
std::optional<std::string> CompareViews(const BatchPlan& plan, Policy data_policy,
                                        const ViewOptions& options) {
  const DataSet other_data = MakeOtherData(data_policy, kPartyNames[options.observer]);
  return FindViewDifference(plan.program, ComputeInputs(plan, kVariedData), ComputeInputs(plan, other_data),
                            options);
}

class PartyViewTest : public testing::TestWithParam<std::tuple<Policy, int>> {};

TEST_P(PartyViewTest, IsIndependentOfTheOthersData) {
  const auto [policy, observer] = GetParam();
  const BatchPlan plan = CompileQueries(policy, ListWorkloadQueries(), kMaxOwnerRowCount);
  EXPECT_EQ(CompareViews(plan, policy, {.observer = observer}), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(AllParties, PartyViewTest,
                         testing::Combine(testing::Values(Policy::kHybrid, Policy::kStrict),
                                          testing::Range(0, kPartyCount)));

class PlantedViewLeakTest : public testing::Test {
 protected:
  const BatchPlan plan_ = CompileQueries(Policy::kHybrid, {kSelectiveQuery}, kMaxOwnerRowCount);
};

TEST_F(PlantedViewLeakTest, DetectsMasksThatTheObserverKnows) {
  EXPECT_THAT(CompareViews(plan_, Policy::kHybrid, {.observer = 1, .knows_third_key = true}),
              Optional(HasSubstr(" is set in ")));
}

TEST_F(PlantedViewLeakTest, DetectsOutputSharesAtAnotherParty) {
  EXPECT_THAT(CompareViews(plan_, Policy::kHybrid, {.observer = 2, .is_recipient = true}),
              Optional(HasSubstr("opened output 0")));
}

TEST_F(PlantedViewLeakTest, DetectsAReusedMask) {
  std::mt19937_64 random(1);
  const auto mask_twice = [&](const HarnessResult& result) {
    const auto mask = static_cast<uint8_t>(random());
    return ShareMessage{{mask, static_cast<uint8_t>(mask ^ result.outputs[0].limbs[0])}};
  };
  EXPECT_THAT(CompareViews(plan_, Policy::kHybrid, {.make_leaked_field = mask_twice}),
              Optional(HasSubstr("the XOR of")));
}

// The supplier of a hybrid index sees the keys, which the strict policy would forbid.
TEST_F(PlantedViewLeakTest, DetectsKeysAtTheIndexSupplier) {
  EXPECT_THAT(CompareViews(plan_, Policy::kStrict, {.observer = 0}), Optional(HasSubstr(" of input ")));
}

}  // namespace
}  // namespace tercet
