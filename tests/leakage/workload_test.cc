// The workload of the leakage tests exercises the methods that its queries are meant for.
#include <gmock/gmock.h>

#include "tests/leakage/support/local_workload.h"

namespace tercet {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

std::vector<std::string> ListSteps(Policy policy) {
  std::vector<std::string> steps;
  const BatchPlan plan = CompileQueries(policy, ListWorkloadQueries(), std::nullopt);
  for (const QueryPlan& query : plan.queries)
    steps.insert(steps.end(), query.steps.begin(), query.steps.end());
  return steps;
}

TEST(WorkloadTest, GroupsByAnOwnersPermutationsUnderBothPolicies) {
  for (const Policy policy : {Policy::kHybrid, Policy::kStrict})
    EXPECT_THAT(ListSteps(policy), Contains(HasSubstr("by permutations that office supplies")));
}

TEST(WorkloadTest, RoutesByOtherOwnersKeysOnlyWithAnAnnotation) {
  EXPECT_THAT(ListSteps(Policy::kHybrid), Contains(HasSubstr("by permutations that office computes")));
  EXPECT_THAT(ListSteps(Policy::kStrict), Not(Contains(HasSubstr("by permutations that office computes"))));
}

}  // namespace
}  // namespace tercet
