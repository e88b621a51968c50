// Aggregation by buckets shows a computing party neither the groups nor their sizes (I2, I4).
#include <gmock/gmock.h>

#include "tests/leakage/support/local_workload.h"
#include "tests/leakage/support/party_view.h"

namespace tercet {
namespace {

TEST(AggregateViewTest, BucketsAreIndependentOfTheData) {
  const BatchPlan plan =
      CompileQueries(Policy::kStrict,
                     {{"buckets",
                       "SELECT n > 1, total > 0, sum(n) FROM (SELECT count(*) AS n, sum(length(note) % 2) AS "
                       "total FROM sales GROUP BY customer_id) GROUP BY ALL"}},
                     kMaxOwnerRowCount, {.recipient = "auditor", .forced_method = "bucket_aggregate"});
  ASSERT_THAT(plan.queries.front().steps, testing::Contains(testing::HasSubstr("by buckets")));
  for (int observer = 0; observer < kPartyCount; ++observer) {
    const DataSet other_data = MakeOtherData(Policy::kStrict, kPartyNames[observer]);
    EXPECT_EQ(FindViewDifference(plan.program, ComputeInputs(plan, kVariedData),
                                 ComputeInputs(plan, other_data), {.observer = observer}),
              std::nullopt);
  }
}

}  // namespace
}  // namespace tercet
