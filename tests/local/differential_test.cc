// A quick run of the differential tester. differential_tester.cc runs any range of seeds.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/local/support/differential/scenario.h"

namespace tercet {
namespace {

void ExpectReferenceAnswers(const Scenario& scenario) {
  const std::vector<QueryOutcome> outcomes = RunScenario(scenario);
  for (size_t index = 0; index < outcomes.size(); ++index) {
    const auto& [verdict, detail] = outcomes[index];
    EXPECT_TRUE(verdict != Verdict::kWrongAnswer && verdict != Verdict::kCrash)
        << scenario.queries[index] << "\n"
        << detail;
  }
  EXPECT_GE(std::ranges::count(outcomes, Verdict::kEqual, &QueryOutcome::verdict), kScenarioQueryCount / 2);
}

class DifferentialTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(DifferentialTest, MatchesDuckDb) {
  ExpectReferenceAnswers(GenerateScenario(GetParam(), GetDefaultKind(GetParam())));
}

class DifferentialTermsTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(DifferentialTermsTest, KeepsCastsAndRoundings) {
  ExpectReferenceAnswers(GenerateScenario(GetParam(), ScenarioKind::kTerms));
}

TEST(DifferentialOrderTest, KeepsOrdersOrRefusesAboveALimit) {
  ExpectReferenceAnswers(GenerateScenario(/*seed=*/0, ScenarioKind::kOrder));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DifferentialTermsTest, ::testing::Range<uint64_t>(0, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, DifferentialTest, ::testing::Range<uint64_t>(0, 6));
INSTANTIATE_TEST_SUITE_P(InvariantSeeds, DifferentialTest, ::testing::Values(8, 9, 18, 19));

}  // namespace
}  // namespace tercet
