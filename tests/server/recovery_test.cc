// Batches and answers across the loss of coordinators and their disks.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const std::vector<std::string> kOrganizations = {"office", "north", "south", "west", "auditor"};

class RecoveryTest : public testing::Test {
 protected:
  RecoveryTest() {
    deployment_.AddDefaultSnapshots();
    deployment_.ApproveAtAllOwners({kTotalQuery, kCountQuery}, "auditor");
  }

  void SubmitBatch(const std::string& batch_id) {
    auditor_.Submit({batch_id, {kTotalQuery, kCountQuery}, "auditor"});
  }

  void WipeCoordinator(const std::string& organization) {
    deployment_.WipeNode(organization + "/coordinator");
    deployment_.GetClient(organization).WaitUntilReady(1);
  }

  bool IsWaitingFor(const std::string& batch_id, const std::string& organization) {
    return std::ranges::any_of(auditor_.GetStatus(batch_id).waiting_for, [&](const std::string& reason) {
      return reason.find(organization) != std::string::npos;
    });
  }

  TestDeployment deployment_;
  Client& auditor_ = deployment_.GetClient("auditor");
};

TEST_F(RecoveryTest, AnAnswerSurvivesTheSuccessiveLossOfEveryCoordinatorsDisk) {
  SubmitBatch("night");
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
  for (const std::string& organization : kOrganizations) WipeCoordinator(organization);
  EXPECT_EQ(auditor_.GetStatus("night").queries.at(0).state, QueryState::kReleased);
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
  // So do the snapshots and the approvals.
  SubmitBatch("next");
  EXPECT_EQ(FetchCsv(auditor_, "next", "total"), kTotalAnswer);
}

TEST_F(RecoveryTest, CorruptAnswersAndSharesAreRebuiltOnTheNextFetch) {
  SubmitBatch("night");
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
  for (const auto& [node, directory] :
       {std::pair("auditor/coordinator", "answers"), {"south/coordinator", "outputs"}}) {
    for (const std::string& name : deployment_.ListStateFiles(node, directory)) {
      const std::filesystem::path path = deployment_.GetStateDirectory(node) / directory / name;
      std::string bytes = ReadFile(path);
      bytes.back() ^= 1;
      WriteFileAtomically(path, bytes);
    }
  }
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
}

TEST_F(RecoveryTest, SharesLostAtTwoPartiesFailTheFetchButNotTheFederation) {
  SubmitBatch("night");
  auditor_.WaitForBatch("night");
  const auto nodes = {"north/coordinator", "south/coordinator", "auditor/coordinator"};
  for (const char* node : nodes) {
    deployment_.StopNode(node);
    std::filesystem::remove_all(deployment_.GetStateDirectory(node));
  }
  for (const char* worker : {"north/worker1", "north/worker2", "north/worker3", "south/worker1"})
    std::filesystem::remove_all(deployment_.GetStateDirectory(worker) / "outputs");
  for (const char* node : nodes) deployment_.StartNode(node);
  EXPECT_THAT([&] { auditor_.Fetch("night", "total"); },
              ThrowsMessage<UserError>(HasSubstr("lost their shares")));
  SubmitBatch("next");
  EXPECT_EQ(FetchCsv(auditor_, "next", "total"), kTotalAnswer);
}

TEST_F(RecoveryTest, AStalledBatchNamesWhatItWaitsForAndResumes) {
  deployment_.StopNode("west/coordinator");
  SubmitBatch("night");
  deployment_.StopNode("south/coordinator");
  EXPECT_TRUE(WaitUntil([&] { return IsWaitingFor("night", "south"); }));
  EXPECT_THAT([&] { auditor_.Fetch("night", "total"); },
              ThrowsMessage<UserError>(HasSubstr("still running")));
  deployment_.StartNode("south/coordinator");
  EXPECT_TRUE(WaitUntil([&] { return IsWaitingFor("night", "west"); }));
  WipeCoordinator("office");
  deployment_.StartNode("west/coordinator");
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
}

TEST_F(RecoveryTest, QueuedBatchesAllFinishDespiteRandomWipes) {
  constexpr int kBatchCount = 12;
  std::mt19937 random(1);
  deployment_.StopNode("west/worker1");
  // With five queries a batch is large, so only eight of them run at a time.
  std::vector<QueryText> queries = {kTotalQuery, kCountQuery};
  for (const char* name : {"count2", "count3", "count4"}) queries.push_back({name, kCountQuery.sql});
  for (int index = 0; index < kBatchCount; ++index)
    auditor_.Submit({fmt::format("batch{}", index), queries, "auditor"});
  EXPECT_TRUE(
      WaitUntil([&] { return IsWaitingFor(fmt::format("batch{}", kBatchCount - 1), "earlier batches"); }));
  deployment_.StartNode("west/worker1");
  for (int index = 0; index < kBatchCount; ++index) {
    if (index % 2 == 0) WipeCoordinator(kOrganizations[random() % kOrganizations.size()]);
    EXPECT_EQ(FetchCsv(auditor_, fmt::format("batch{}", index), "total"), kTotalAnswer);
  }
}

}  // namespace
}  // namespace tercet
