// Batches on a cluster whose nodes stop, restart and lose their disks.
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <random>

#include "tests/runtime/support/sales_workload.h"

namespace tercet {
namespace {

constexpr size_t kLastQuery = kSalesQueryCount - 1;

class RecoveryTest : public testing::Test {
 protected:
  RecoveryTest() : cluster_(GetSalesData(), {.tap = std::bind_front(&RecoveryTest::CountMessage, this)}) {}

  void CountMessage(const std::string&, const EgressKey& key, const Message&) {
    if (key.egress_class == EgressClass::kShares) ++share_message_count_;
  }

  // Returns the attempt of the last query. No query is finished, so the outputs stay needed.
  std::string RunBatch() {
    cluster_.StartBatch(MakeSalesBatch("batch"));
    ExpectSalesAnswers(cluster_, "batch");
    return cluster_.WaitForResult("batch", kLastQuery).attempt_id;
  }

  void StopOrganization(const std::string& name) {
    for (const size_t node : {TestCluster::kCoordinator, size_t{0}, size_t{1}})
      cluster_.StopNode({name, node});
  }

  void RestartOrganization(const std::string& name, bool is_wiped) {
    StopOrganization(name);
    for (const size_t node : {size_t{0}, size_t{1}, TestCluster::kCoordinator})
      cluster_.RestartNode({name, node}, is_wiped);
  }

  // Also returns if the batch ends first.
  void WaitForShareMessages(size_t message_count) {
    const size_t target_count = share_message_count_ + message_count;
    ASSERT_TRUE(WaitUntil(
        [&] { return share_message_count_ >= target_count || cluster_.FindResult("batch", kLastQuery); }));
  }

  std::atomic<size_t> share_message_count_ = 0;
  TestCluster cluster_;
};

TEST_F(RecoveryTest, RestartOfAllPartiesResumesFromCheckpoints) {
  const std::string attempt_id = RunBatch();
  for (const char* name : {"office", "north", "helper"}) StopOrganization(name);
  share_message_count_ = 0;
  for (const char* name : {"office", "north", "helper"}) RestartOrganization(name, false);
  ExpectSalesAnswers(cluster_, "batch");
  EXPECT_EQ(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
  EXPECT_EQ(share_message_count_, 0);
}

TEST_F(RecoveryTest, OwnerThatRestartsWithFewerWorkersKeepsItsSettingsAndInputs) {
  const std::string attempt_id = RunBatch();
  for (const char* name : {"office", "south"}) StopOrganization(name);
  for (const size_t node : {size_t{0}, TestCluster::kCoordinator}) cluster_.RestartNode({"south", node});
  RestartOrganization("office", false);
  ExpectSalesAnswers(cluster_, "batch");
  EXPECT_EQ(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
}

TEST_F(RecoveryTest, InputsOfForgottenSettingsAreSuppliedAgain) {
  const std::string attempt_id = RunBatch();
  const std::vector<TestCluster::NodeId> nodes = cluster_.ListNodes();
  for (const TestCluster::NodeId& node : nodes) cluster_.StopNode(node);
  for (const TestCluster::NodeId& node : nodes) {
    if (node != TestCluster::NodeId{"south", 1}) cluster_.RestartNode(node);
  }
  ExpectSalesAnswers(cluster_, "batch");
  EXPECT_NE(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
}

TEST_F(RecoveryTest, InputsOfAnotherSegmentListAreSuppliedAgain) {
  const std::string attempt_id = RunBatch();
  StopOrganization("south");
  BatchSpec spec = MakeSalesBatch("batch");
  spec.snapshots = GetSalesData().GetSnapshots("south");
  spec.snapshots.begin()->second.compaction_id = "other";
  cluster_.StartBatchAt("south", spec, cluster_.CompilePlan(spec));
  RestartOrganization("south", false);
  EXPECT_TRUE(WaitUntil([&] {
    const auto result = cluster_.FindResult("batch", kLastQuery);
    return result && result->attempt_id != attempt_id;
  }));
  ExpectSalesAnswers(cluster_, "batch");
}

TEST_F(RecoveryTest, SuccessivelyWipedPartiesAreRepairedWithTheSameAttempt) {
  const std::string attempt_id = RunBatch();
  for (const char* name : {"helper", "office", "north"}) {
    RestartOrganization(name, true);
    ExpectSalesAnswers(cluster_, "batch");
    EXPECT_EQ(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
  }
}

TEST_F(RecoveryTest, TwoWipedPartiesCauseRecomputation) {
  const std::string attempt_id = RunBatch();
  StopOrganization("north");
  RestartOrganization("helper", true);
  RestartOrganization("north", true);
  ExpectSalesAnswers(cluster_, "batch");
  EXPECT_NE(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
}

TEST_F(RecoveryTest, RolledBackDiskDoesNotBringBackAnOldAttempt) {
  const std::string old_attempt_id = RunBatch();
  const TemporaryDirectory backup;
  const std::filesystem::path state_directory = cluster_.GetStateDirectory({"office"}).parent_path();
  StopOrganization("office");
  std::filesystem::copy(state_directory, backup.GetPath(), std::filesystem::copy_options::recursive);
  RestartOrganization("north", true);
  RestartOrganization("office", true);
  ExpectSalesAnswers(cluster_, "batch");
  const std::string attempt_id = cluster_.WaitForResult("batch", kLastQuery).attempt_id;
  ASSERT_NE(attempt_id, old_attempt_id);

  StopOrganization("office");
  std::filesystem::remove_all(state_directory);
  std::filesystem::copy(backup.GetPath(), state_directory, std::filesystem::copy_options::recursive);
  RestartOrganization("office", false);
  ExpectSalesAnswers(cluster_, "batch");
  EXPECT_EQ(cluster_.WaitForResult("batch", kLastQuery).attempt_id, attempt_id);
}

TEST_F(RecoveryTest, CorruptCheckpointsAreRepaired) {
  RunBatch();
  StopOrganization("helper");
  for (const size_t worker : {0, 1}) {
    const auto directory = cluster_.GetStateDirectory({"helper", worker}) / "runtime" / "checkpoints";
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file())
        std::fstream(entry.path(), std::ios::in | std::ios::out) << "corrupt bytes";
    }
  }
  RestartOrganization("helper", false);
  ExpectSalesAnswers(cluster_, "batch");
}

TEST_F(RecoveryTest, RemainingWorkersTakeOverFromStoppedOnes) {
  cluster_.StartBatch(MakeSalesBatch("batch"));
  WaitForShareMessages(100);
  for (const char* name : {"office", "north", "helper", "south", "registry"}) cluster_.StopNode({name, 0});
  ExpectSalesAnswers(cluster_, "batch");
}

TEST_F(RecoveryTest, RestartedOwnerKeepsTheResultsOfItsLocalStage) {
  // Without the registry, the tasks that read the index wait, so their partition files stay needed.
  StopOrganization("registry");
  cluster_.StartBatch(MakeSalesBatch("batch"));
  ASSERT_TRUE(WaitUntil(
      [&] { return cluster_.FindResult("batch", 0) && !cluster_.IsWaitingFor("office", "batch", "south"); }));
  RestartOrganization("south", false);
  for (const size_t worker : {0, 1}) {
    SegmentStore store(cluster_.GetStateDirectory({"south", worker}) / "segments");
    for (const std::string& segment : store.ListSegments()) store.RemoveSegment(segment);
  }
  RestartOrganization("registry", false);
  ExpectSalesAnswers(cluster_, "batch");
}

TEST_F(RecoveryTest, StallsAndNamesAStoppedParty) {
  StopOrganization("helper");
  cluster_.StartBatch(MakeSalesBatch("batch"));
  ASSERT_TRUE(WaitUntil([&] {
    return cluster_.IsWaitingFor("south", "batch", "the coordinator of helper, which does not respond");
  }));
  EXPECT_EQ(share_message_count_, 0);
  RestartOrganization("helper", false);
  ExpectSalesAnswers(cluster_, "batch");
}

class RandomRestartTest : public RecoveryTest, public testing::WithParamInterface<int> {};

TEST_P(RandomRestartTest, AnswersStayExact) {
  std::mt19937 random(GetParam());
  const std::vector<TestCluster::NodeId> nodes = cluster_.ListNodes();
  cluster_.StartBatch(MakeSalesBatch("batch"));
  for (int fault = 0; fault < 10; ++fault) {
    WaitForShareMessages(random() % 400);
    const TestCluster::NodeId& node = nodes[random() % nodes.size()];
    cluster_.RestartNode(node, random() % 2 == 0);
  }
  ExpectSalesAnswers(cluster_, "batch");
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRestartTest, testing::Range(1, 5));

}  // namespace
}  // namespace tercet
