#include "server/coordinator/batch_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using ::testing::ElementsAre;

class BatchQueueTest : public ::testing::Test {
 protected:
  BatchQueueTest() {
    federation_.computing_parties = {"a", "b", "c"};
    federation_.tables["of_party"].owners = {"a"};
    federation_.tables["of_west"].owners = {"a", "west"};
    federation_.tables["of_both"].owners = {"east", "west"};
  }

  void AddBatches(size_t count, const std::string& table, const std::string& policy_hash = "current") {
    records_.insert(records_.end(), count, {.policy_hash = policy_hash, .queries = {{.tables = {table}}}});
  }

  // Without the first kMaxRunningBatchCount batches, which always run.
  std::vector<size_t> ListLaterPositions(size_t max_total_count = 100) const {
    std::vector<const BatchRecord*> batches;
    for (const BatchRecord& record : records_) batches.push_back(&record);
    const std::vector<size_t> positions = ListQueuePositions(batches, federation_, max_total_count);
    return {positions.begin() + kMaxRunningBatchCount, positions.end()};
  }

  Federation federation_;
  std::list<BatchRecord> records_;
};

TEST_F(BatchQueueTest, BatchWaitsOnlyBehindBatchesThatNeedNoOtherOwner) {
  AddBatches(kMaxRunningBatchCount, "of_west");
  for (const char* table : {"of_west", "of_both", "of_party", "of_party"}) AddBatches(1, table);
  EXPECT_THAT(ListLaterPositions(), ElementsAre(8, 9, 0, 0));
  EXPECT_THAT(ListLaterPositions(kMaxRunningBatchCount + 1), ElementsAre(8, 9, 0, 11));
}

TEST_F(BatchQueueTest, BatchesOfAnotherPolicyBlockNothing) {
  AddBatches(kMaxRunningBatchCount, "of_party", "earlier");
  AddBatches(1, "of_party");
  EXPECT_THAT(ListLaterPositions(), ElementsAre(0));
}

TEST(StalledBatchesTest, BatchWithoutTheAbsentOwnerFinishes) {
  TestDeployment deployment;
  deployment.AddDefaultSnapshots();
  deployment.ApproveAtAllOwners({kTotalQuery});
  deployment.StopNode("west/worker1");
  Client& office = deployment.GetClient("office");
  for (size_t index = 0; index <= kMaxRunningBatchCount; ++index) {
    office.Submit({"stalled" + std::to_string(index), {kTotalQuery}});
  }
  office.Submit({"independent", {{"regions", "SELECT count(*) > 0 AS has_rows FROM regions"}}});
  EXPECT_EQ(FetchCsv(office, "independent", "regions"), "has_rows\ntrue\n");
  deployment.StartNode("west/worker1");
  EXPECT_EQ(FetchCsv(office, "stalled" + std::to_string(kMaxRunningBatchCount), "total"), kTotalAnswer);
}

}  // namespace
}  // namespace tercet
