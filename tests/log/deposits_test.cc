#include "log/deposits.h"

#include <gmock/gmock.h>

#include "tests/common/support/wait_until.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kOwner = 3;
const RevocationRecord kRevocation{
    .recipient = "office", .sql_hashes = {"first", "second"}, .start_nanoseconds = 2, .is_deposit = true};

class DepositsTest : public testing::TestWithParam<size_t> {
 protected:
  DepositsTest() {
    ApproveQuery("first", 1);
    ApproveQuery("second", 1);
  }

  void ApproveQuery(const std::string& name, int64_t start_nanoseconds, size_t node = kOwner) {
    const ApprovalRecord record{.policy_hash = "policy",
                                .recipient = "office",
                                .queries = {{.name = name, .sql_hash = name}},
                                .start_nanoseconds = start_nanoseconds};
    cluster_.UseLog(node, [&](QueryLog& log) { log.CommitRecord(record, kLogTestTimeout); });
  }

  void DepositRevocation(const RevocationRecord& record = kRevocation) {
    cluster_.UseLog(kOwner, [&](QueryLog& log) { log.DepositRecord(record, kLogTestTimeout); });
  }

  // `holder` must be stopped.
  void StoreDeposit(size_t holder, const Statement& deposit) {
    LogStore store(cluster_.GetDirectory(holder));
    LogMetadata metadata = store.GetMetadata();
    AddDeposit(metadata.deposits, deposit);
    store.WriteUpdate(store.GetLastPosition().index, {}, metadata);
  }

  bool IsApproved(size_t node, const std::string& name) {
    bool is_approved = false;
    cluster_.UseLog(node, [&](QueryLog& log) {
      is_approved = log.ReadState([&](const LogState& state) {
        return state.GetApprovals().FindApproval("bank1", name, "office", "policy") != nullptr;
      });
    });
    return is_approved;
  }

  size_t CountDeposits(size_t node) {
    size_t count = 0;
    cluster_.UseLog(node, [&](QueryLog& log) {
      log.ReadStore([&](const LogStore& store) { count = store.GetMetadata().deposits.size(); });
    });
    return count;
  }

  LogCluster cluster_;
};

TEST_P(DepositsTest, OutlastsItsAuthorARestartAndOneLostDisk) {
  const size_t stopped = GetParam();
  const size_t wiped = (stopped + 1) % 3;
  const size_t holder = (stopped + 2) % 3;
  cluster_.StopNode(stopped);
  DepositRevocation();
  for (const size_t node : {kOwner, wiped, holder}) cluster_.StopNode(node);
  cluster_.WipeDisk(wiped);
  for (const size_t node : {stopped, wiped, holder}) cluster_.StartNode(node);
  ApproveQuery("other", 1, wiped);
  EXPECT_FALSE(IsApproved(wiped, "first"));
  EXPECT_TRUE(WaitUntil([&] { return CountDeposits(holder) == 0; }));
}
INSTANTIATE_TEST_SUITE_P(StoppedParty, DepositsTest, testing::Values(0, 1, 2));

TEST_F(DepositsTest, PrecedesABatchOfAnEpochThatHasNotSeenIt) {
  std::vector<std::string> types;
  cluster_.SetFilter([&](const LogMessage& message) {
    if (message.type.name == kAppendEntries.name && message.receiver == 1) {
      for (const auto& entry : message.request.get<AppendRequest>().entries)
        types.push_back(nlohmann::json::parse(entry.statement.text).at("type"));
    }
    return message.sender == kOwner && message.receiver == 0 ? Delivery::kDropRequest : Delivery::kNormal;
  });
  DepositRevocation();
  cluster_.UseLog(0, [](QueryLog& log) {
    log.CommitRecord(BatchRecord{.batch_id = "night", .policy_hash = "policy", .recipient = "office"},
                     kLogTestTimeout);
  });
  cluster_.SetFilter({});
  EXPECT_THAT(types, testing::ElementsAre("revocation", "batch"));
}

TEST_F(DepositsTest, HoldsBackBatchesWhileTheSequencerLacksItsCa) {
  const TestNetwork rotated_network({"bank1"});
  const Statement deposit =
      SignStatement(rotated_network.IssueIdentity("bank1", Role::kCoordinator, "coordinator"),
                    SerializeRecord(kRevocation));
  cluster_.StopNode(0);
  for (const size_t holder : {1, 2}) {
    cluster_.StopNode(holder);
    cluster_.AddTrustStore(holder, rotated_network.GetTrustStore());
    StoreDeposit(holder, deposit);
  }
  for (const size_t node : {1, 2, 0}) cluster_.StartNode(node);
  SnapshotRecord snapshot{.snapshot_id = "unaffected"};
  snapshot.policy_hash = "policy";
  cluster_.UseLog(0, [&](QueryLog& log) { log.CommitRecord(snapshot, kLogTestTimeout); });

  const BatchRecord unrelated_batch{.batch_id = "unrelated", .policy_hash = "policy", .recipient = "office"};
  BatchRecord batch = unrelated_batch;
  batch.batch_id = "night";
  BatchRecord reading_batch = batch;
  reading_batch.versions["loans"]["bank1"] = 1;
  reading_batch.queries.emplace_back().tables = {"loans"};
  batch.absent_owners = {"bank1"};
  const auto is_held_back =
      ThrowsMessage<EnvironmentError>(HasSubstr("a deposited revocation of bank1 must commit first"));
  for (const BatchRecord& record : {batch, reading_batch}) {
    const LogMessage proposal{0, 0, kProposeStatement, cluster_.SignRecord(0, record)};
    EXPECT_THAT([&] { cluster_.DeliverMessage(proposal); }, is_held_back);
  }
  const ApprovalRecord approval{.policy_hash = "policy",
                                .recipient = "office",
                                .queries = {{.name = "third", .sql_hash = "third"}},
                                .start_nanoseconds = 3};
  const LogMessage approval_proposal{kOwner, 0, kProposeStatement, cluster_.SignRecord(kOwner, approval)};
  EXPECT_THAT([&] { cluster_.DeliverMessage(approval_proposal); }, is_held_back);
  EXPECT_FALSE(IsApproved(0, "third"));
  cluster_.UseLog(0, [&](QueryLog& log) { log.CommitRecord(unrelated_batch, kLogTestTimeout); });
  ApproveQuery("other", 1, /*node=*/1);

  cluster_.StopNode(0);
  cluster_.AddTrustStore(0, rotated_network.GetTrustStore());
  cluster_.StartNode(0);
  cluster_.UseLog(0, [&](QueryLog& log) { log.CommitRecord(batch, kLogTestTimeout); });
  EXPECT_FALSE(IsApproved(0, "first"));
  cluster_.DeliverMessage(approval_proposal);
  EXPECT_TRUE(WaitUntil([&] { return IsApproved(0, "third"); }));
}

TEST_F(DepositsTest, LaterApprovalOfOneQueryLeavesTheOtherRevoked) {
  ApproveQuery("first", 3);
  RevocationRecord record = kRevocation;
  cluster_.UseLog(kOwner, [&](QueryLog& log) { record.base_index = log.GetIndex(); });
  DepositRevocation(record);
  cluster_.UseLog(kOwner, [](QueryLog& log) { log.CatchUp(kLogTestTimeout); });
  EXPECT_TRUE(IsApproved(kOwner, "first"));
  EXPECT_FALSE(IsApproved(kOwner, "second"));
}

TEST_F(DepositsTest, UnseenLaterApprovalOfOneQueryLeavesTheOtherRevoked) {
  RevocationRecord record = kRevocation;
  cluster_.UseLog(kOwner, [&](QueryLog& log) { record.base_index = log.GetIndex(); });
  const Statement deposit = cluster_.SignRecord(kOwner, record);
  ApproveQuery("first", 3);
  // The state of holders that stored the deposit before they received the approval.
  for (const size_t node : {0, 1, 2}) cluster_.StopNode(node);
  for (const size_t holder : {1, 2}) StoreDeposit(holder, deposit);
  for (const size_t node : {1, 2, 0}) cluster_.StartNode(node);
  ApproveQuery("other", 1, /*node=*/1);
  EXPECT_TRUE(IsApproved(1, "first"));
  EXPECT_FALSE(IsApproved(1, "second"));
  EXPECT_TRUE(WaitUntil([&] { return CountDeposits(1) + CountDeposits(2) == 0; }));
}

TEST_F(DepositsTest, IsNotConfirmedIfAnUnseenApprovalOutranksIt) {
  RevocationRecord record = kRevocation;
  cluster_.UseLog(kOwner, [&](QueryLog& log) { record.base_index = log.GetIndex(); });
  ApproveQuery("first", 3);
  cluster_.StopNode(0);
  EXPECT_THAT([&] { DepositRevocation(record); }, ThrowsMessage<UserError>(HasSubstr("later start time")));
  EXPECT_EQ(CountDeposits(1) + CountDeposits(2), 0);
  record.start_nanoseconds = 4;
  DepositRevocation(record);
  cluster_.StartNode(0);
  cluster_.UseLog(kOwner, [](QueryLog& log) { log.CatchUp(kLogTestTimeout); });
  EXPECT_FALSE(IsApproved(kOwner, "first"));
  EXPECT_FALSE(IsApproved(kOwner, "second"));
}

TEST_F(DepositsTest, NeedsTwoParties) {
  cluster_.StopNode(0);
  cluster_.StopNode(1);
  EXPECT_THAT([&] { DepositRevocation(); }, ThrowsMessage<EnvironmentError>(HasSubstr("does not bind")));
}

TEST_F(DepositsTest, RefusesOtherRecordsAndExcessBytes) {
  std::vector<Statement> deposits;
  EXPECT_THROW(AddDeposit(deposits, {"bank1", SerializeRecord(ApprovalRecord{}), ""}), UserError);
  RevocationRecord record = kRevocation;
  record.sql_hashes.emplace_back(kMaxDepositBytesPerAuthor, 'x');
  EXPECT_THAT([&] { DepositRevocation(record); }, ThrowsMessage<UserError>(HasSubstr("exceed")));
}

}  // namespace
}  // namespace tercet
