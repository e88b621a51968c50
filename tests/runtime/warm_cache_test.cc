// A quick run of the differential tester with a warm cache of key indexes.
#include <gtest/gtest.h>

#include "tests/local/support/differential/scenario.h"
#include "tests/runtime/support/warm_cache_batch.h"

namespace tercet {
namespace {

TEST(WarmCacheTest, AnswersDoNotDependOnEarlierBatches) {
  const Scenario scenario = GenerateScenario(2, ScenarioKind::kCachedIndex);
  const std::vector<QueryOutcome> outcomes = RunScenario(scenario, RunWarmCacheBatch);
  for (size_t index = 0; index < outcomes.size(); ++index)
    EXPECT_EQ(outcomes[index].verdict, Verdict::kEqual) << scenario.queries[index] << "\n"
                                                        << outcomes[index].detail;
}

}  // namespace
}  // namespace tercet
