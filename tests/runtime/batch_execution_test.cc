// Batches on a cluster without faults.
#include <gmock/gmock.h>

#include <atomic>
#include <set>

#include "runtime/scheduling/leader.h"
#include "tests/runtime/support/sales_workload.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::Not;

size_t CountRuntimeFiles(const TestCluster& cluster) {
  size_t file_count = 0;
  for (const TestCluster::NodeId& node : cluster.ListNodes()) {
    for (const char* directory : {"runtime/checkpoints", "runtime/runs"}) {
      file_count += GetSystemFileSystem().ListDirectory(cluster.GetStateDirectory(node) / directory).size();
    }
  }
  return file_count;
}

TEST(BatchExecutionTest, AnswersEqualDuckDbWithUnequalWorkerCounts) {
  TestCluster cluster(GetSalesData(), {.worker_counts = {{"office", 1}, {"north", 3}, {"observer", 0}}});
  const auto plan = cluster.CompilePlan(MakeSalesBatch("batch"));
  ASSERT_GT(plan->program.stages.size(), 2);
  ASSERT_FALSE(plan->hybrid_indexes.empty());
  cluster.StartBatch(MakeSalesBatch("batch"));
  ExpectSalesAnswers(cluster, "batch");

  EXPECT_GT(cluster.WaitForResult("batch", 1).round_count, 2);
  const BatchProgress progress = *cluster.GetCoordinator("office").GetProgress("batch");
  EXPECT_GT(progress.task_count, plan->program.stages.size());
  EXPECT_EQ(progress.finished_task_count, progress.task_count);

  ASSERT_GT(CountRuntimeFiles(cluster), 0);
  cluster.ReleaseBatch("batch");
  EXPECT_TRUE(WaitUntil([&] { return CountRuntimeFiles(cluster) == 0; }));
  EXPECT_EQ(cluster.GetCoordinator("office").GetProgress("batch"), std::nullopt);
}

TEST(BatchExecutionTest, ConcurrentBatchesFinishWithMemoryForOneTask) {
  TestCluster cluster(GetSalesData(), {.worker_counts = {{"helper", 1}}, .memory_budget_bytes = 1});
  for (const char* batch_id : {"first", "cancelled", "second"}) cluster.StartBatch(MakeSalesBatch(batch_id));
  ASSERT_TRUE(WaitUntil(
      [&] { return cluster.GetCoordinator("office").GetProgress("cancelled")->finished_task_count > 0; }));
  cluster.ReleaseBatch("cancelled");
  ExpectSalesAnswers(cluster, "first");
  ExpectSalesAnswers(cluster, "second");
}

TEST(BatchExecutionTest, BatchBeyondTheLimitWaitsUntilAnEarlierOneIsReleased) {
  TestCluster cluster(GetSalesData(), {});
  // These stall, because no other organization starts them.
  const auto plan = cluster.CompilePlan(MakeSalesBatch("stalled"));
  for (size_t index = 0; index < kMaxActiveBatchCount; ++index) {
    cluster.StartBatchAt("office", MakeSalesBatch("stalled" + std::to_string(index)), plan);
  }
  cluster.StartBatch(MakeSalesBatch("batch"));
  ASSERT_TRUE(WaitUntil([&] { return cluster.IsWaitingFor("south", "batch", "earlier batches"); }));
  EXPECT_FALSE(cluster.FindResult("batch", 0));
  cluster.ReleaseBatch("stalled3");
  ExpectSalesAnswers(cluster, "batch");
}

TEST(BatchExecutionTest, SharesAndKeysReachOnlyTheirRecipientsAndKeysAreFresh) {
  std::mutex mutex;
  std::map<EgressClass, std::set<std::string>> recipients;
  std::multiset<std::string> pair_keys;
  const auto tap = [&](const std::string&, const EgressKey& key, const Message& message) {
    const std::lock_guard lock(mutex);
    recipients[key.egress_class].insert(key.recipient);
    if (key.egress_class == EgressClass::kShares && message.header.at(1) == "key") {
      pair_keys.emplace(message.payload.GetBytes());
    }
  };
  {
    TestCluster cluster(GetSalesData(), {.tap = tap});
    cluster.StartBatch(MakeSalesBatch("batch"));
    ExpectSalesAnswers(cluster, "batch");
  }
  EXPECT_THAT(recipients[EgressClass::kShares], testing::ElementsAre("helper", "north", "office"));
  EXPECT_THAT(recipients[EgressClass::kAnnotatedColumn], testing::ElementsAre("registry"));
  EXPECT_GT(pair_keys.size(), kPartyCount);
  EXPECT_EQ(std::set(pair_keys.begin(), pair_keys.end()).size(), pair_keys.size());
}

TEST(BatchExecutionTest, WaitsForALateOwnerAndNamesIt) {
  TestCluster cluster(GetSalesData(), {});
  const BatchSpec spec = MakeSalesBatch("batch");
  const auto plan = cluster.CompilePlan(spec);
  for (const char* name : {"office", "north", "helper", "registry"}) cluster.StartBatchAt(name, spec, plan);
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.IsWaitingFor("helper", "batch", "south, which has not started"); }));
  EXPECT_FALSE(cluster.FindResult("batch", 0));
  cluster.StartBatchAt("south", spec, plan);
  ExpectSalesAnswers(cluster, "batch");
}

TEST(BatchExecutionTest, OwnerWithAnotherPlanSendsNoDataAndFailsTheBatch) {
  std::atomic<bool> has_sent_data = false;
  const auto tap = [&](const std::string& sender, const EgressKey& key, const Message&) {
    if (sender == "south" && key.egress_class != EgressClass::kControl) has_sent_data = true;
  };
  TestCluster cluster(GetSalesData(), {.tap = tap});
  BatchSpec spec = MakeSalesBatch("batch");
  const auto plan = cluster.CompilePlan(spec);
  for (const char* name : {"office", "north", "helper", "registry"}) cluster.StartBatchAt(name, spec, plan);
  ++spec.options.hash_seed;
  cluster.StartBatchAt("south", spec, cluster.CompilePlan(spec));
  EXPECT_THAT(cluster.WaitForResult("batch", 0).failure.value_or(""), HasSubstr("compiled different plans"));
  EXPECT_FALSE(has_sent_data);
}

TEST(BatchExecutionTest, InternalErrorInATaskFailsItsQueryWithAGenericMessage) {
  TestClusterOptions options;
  // The destinations of the placement are not distinct, which breaks an invariant of the evaluator.
  options.worker_options.compile_batch = [](const auto&...) {
    ProgramBuilder builder;
    const Shape shape{.row_count = 2};
    const ValueId placement = builder.AddPlacement(builder.AddConstant(ShareKind::kArithmetic, shape, {0}));
    const ValueId output =
        builder.AddPermute(placement, builder.AddConstant(ShareKind::kBoolean, shape, {0, 1}, 1));
    return BatchPlan{.program = builder.Finish({output}), .queries = {QueryPlan{}}, .hash = "hash"};
  };
  TestCluster cluster(GetSalesData(), options);
  cluster.StartBatch(MakeSalesBatch("batch"));
  const std::string failure = cluster.WaitForResult("batch", 0).failure.value_or("");
  EXPECT_THAT(failure, HasSubstr("internal error"));
  EXPECT_THAT(failure, Not(HasSubstr(".cc")));
}

}  // namespace
}  // namespace tercet
