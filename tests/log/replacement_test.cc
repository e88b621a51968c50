#include <gmock/gmock.h>

#include "tests/common/support/wait_until.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr size_t kStandby = 3;

class ReplacementTest : public testing::TestWithParam<size_t> {
 protected:
  ReplacementTest() { cluster_.AddSnapshot(kStandby, "before"); }

  ReplicaSummary GetSummary(size_t node) {
    return cluster_.DeliverMessage({0, node, kProbeReplica, nullptr});
  }

  void RestartNode(size_t node) {
    cluster_.StopNode(node);
    cluster_.StartNode(node);
  }

  void RestartWithReplacement(size_t node) {
    ASSERT_TRUE(WaitUntil([&] { return cluster_.HasReplacement(node); }));
    RestartNode(node);
  }

  // Applies `filter`, until the standby has asked party 0 about a lost party several times.
  void WaitForAttempts(const std::function<Delivery(const LogMessage&)>& filter) {
    const auto count = std::make_shared<std::atomic<int>>(0);
    cluster_.SetFilter([count, filter](const LogMessage& message) {
      if (message.type.name == kProbeReplica.name && !message.request.is_null() && message.receiver == 0)
        ++*count;
      return filter(message);
    });
    ASSERT_TRUE(WaitUntil([&] { return *count >= 10; }));
  }

  LogCluster cluster_{/*replacement_timeout=*/40ms};
};

TEST_P(ReplacementTest, StandbyTakesTheRoleAndTheLostPartyReturnsAsAFollower) {
  const size_t lost = GetParam();
  cluster_.StopNode(lost);
  for (const size_t node : {(lost + 1) % 3, (lost + 2) % 3, kStandby}) RestartWithReplacement(node);
  cluster_.AddSnapshot(kStandby, "after");
  cluster_.StartNode(lost);
  RestartWithReplacement(lost);
  for (size_t node = 0; node < 4; ++node)
    EXPECT_THAT(cluster_.ListSnapshotIds(node), ElementsAre("before", "after"));

  cluster_.StopNode(kStandby);
  cluster_.WipeDisk(kStandby);
  cluster_.StartNode(kStandby);
  RestartWithReplacement(kStandby);
  cluster_.AddSnapshot(lost, "last");
  EXPECT_THAT(cluster_.ListSnapshotIds(kStandby), ElementsAre("before", "after", "last"));
}
INSTANTIATE_TEST_SUITE_P(LostParty, ReplacementTest, testing::Values(0, 1, 2));

TEST_F(ReplacementTest, PartyThatOneSurvivorReachesStays) {
  WaitForAttempts([](const LogMessage& message) {
    return message.receiver == 2 && message.sender != 0 ? Delivery::kDropRequest : Delivery::kNormal;
  });
  cluster_.AddSnapshot(1, "after");
  EXPECT_EQ(GetSummary(1).replacement_entry.index, 0);
}

TEST_F(ReplacementTest, UnreachablePartyIsReplacedBesideAPartyWithoutWorkers) {
  cluster_.SetHasLiveWorkers(1, false);
  // The survivors do not confirm the loss of party 1 yet.
  WaitForAttempts([](const LogMessage& message) {
    return message.type.name == kProbeReplica.name && !message.request.is_null() ? Delivery::kDropRequest
                                                                                 : Delivery::kNormal;
  });
  cluster_.StopNode(2);
  cluster_.SetFilter({});
  for (const size_t node : {size_t{0}, size_t{1}, kStandby})
    ASSERT_NO_FATAL_FAILURE(RestartWithReplacement(node));
  cluster_.AddSnapshot(1, "after");
  EXPECT_THAT(cluster_.ListSnapshotIds(0), ElementsAre("before", "after"));
}

TEST_F(ReplacementTest, RestartedStandbyDoesNotInterruptARunningLog) {
  const auto promise_count = std::make_shared<std::atomic<int>>(0);
  const auto has_probed = std::make_shared<std::atomic<bool>>(false);
  // The standby cannot reach party 2, and is still unreconciled when it notices that.
  const auto filter = [promise_count, has_probed](const LogMessage& message) {
    if (message.sender != kStandby) return Delivery::kNormal;
    if (message.type.name == kPromiseEpoch.name) ++*promise_count;
    if (message.receiver == 2 && message.type.name == kProbeReplica.name) *has_probed = true;
    const bool is_early_heartbeat = message.type.name == kAwaitHeartbeat.name && !*has_probed;
    return message.receiver == 2 || is_early_heartbeat ? Delivery::kDropRequest : Delivery::kNormal;
  };
  cluster_.StopNode(kStandby);
  cluster_.SetFilter(filter);
  cluster_.StartNode(kStandby);
  WaitForAttempts(filter);
  EXPECT_EQ(*promise_count, 0);
}

// The parties lack the vote that named the standby party, and cannot copy its entries. Only party 2 can read
// its certificate.
class LostVoteTest : public ReplacementTest {
 protected:
  void RestartWithoutVote(size_t node) {
    cluster_.WipeDisk(node);
    cluster_.RemoveStandbyParty(node);
    cluster_.StartNode(node);
  }

  void ExpectNoEpoch() {
    const int initial_count = probe_count_;
    ASSERT_TRUE(WaitUntil([&] { return probe_count_ >= initial_count + 5 || append_count_ > 0; }));
    EXPECT_EQ(append_count_, 0);
  }

  void SetFilter() {
    cluster_.SetFilter([this](const LogMessage& message) {
      if (message.sender == 0 && message.receiver == 2 && message.type.name == kProbeReplica.name)
        ++probe_count_;
      if (message.type.name == kAppendEntries.name) ++append_count_;
      if (message.receiver != kStandby) return Delivery::kNormal;
      const bool reads_certificate =
          message.type.name == kReadReplacement.name && message.request.get<FollowRequest>().known.index > 99;
      return message.sender == 2 && reads_certificate ? Delivery::kNormal : Delivery::kDropRequest;
    });
  }

  void TearDown() override { cluster_.SetFilter({}); }

  std::atomic<int> probe_count_ = 0;
  std::atomic<int> append_count_ = 0;
};

TEST_F(LostVoteTest, EmptyPartiesStartNoLogIfOnlyOneReachesAMember) {
  cluster_.StopNode(0);
  for (const size_t node : {size_t{1}, size_t{2}, kStandby})
    ASSERT_NO_FATAL_FAILURE(RestartWithReplacement(node));
  cluster_.AddSnapshot(kStandby, "after");
  cluster_.StopNode(1);
  cluster_.StopNode(2);
  // A restart ends the appends that are in flight.
  cluster_.StopNode(kStandby);
  SetFilter();
  cluster_.StartNode(kStandby);
  for (const size_t node : {0, 1, 2}) RestartWithoutVote(node);
  ExpectNoEpoch();
  // Party 2 still refuses after the member has stopped.
  cluster_.StopNode(kStandby);
  ExpectNoEpoch();
}

TEST_F(ReplacementTest, TwoRestartedSurvivorsReplaceNobody) {
  ASSERT_TRUE(WaitUntil([&] { return GetSummary(kStandby).has_reconciled; }));
  cluster_.SetFilter([](const LogMessage&) { return Delivery::kDropRequest; });
  for (const size_t node : {0, 1, 2}) cluster_.StopNode(node);
  for (const size_t node : {0, 1}) {
    cluster_.WipeDisk(node);
    cluster_.StartNode(node);
  }
  WaitForAttempts([](const LogMessage&) { return Delivery::kNormal; });
  EXPECT_EQ(GetSummary(1).promised_epoch, 0);
  cluster_.SetFilter([](const LogMessage& message) {
    return message.sender == kStandby ? Delivery::kDropRequest : Delivery::kNormal;
  });
  cluster_.StartNode(2);
  EXPECT_THAT(cluster_.ListSnapshotIds(0), ElementsAre("before"));
}

TEST_F(ReplacementTest, SurvivorsThatLoseTheirDisksInTurnKeepTheLog) {
  ASSERT_TRUE(WaitUntil([&] { return GetSummary(kStandby).has_reconciled; }));
  // The survivors do not confirm the loss yet.
  cluster_.SetFilter([](const LogMessage& message) {
    return message.type.name == kProbeReplica.name && !message.request.is_null() ? Delivery::kDropRequest
                                                                                 : Delivery::kNormal;
  });
  cluster_.StopNode(2);
  for (const size_t node : {size_t{0}, kStandby, size_t{1}}) {
    cluster_.StopNode(node);
    cluster_.WipeDisk(node);
    cluster_.StartNode(node);
    ASSERT_TRUE(WaitUntil([&] { return GetSummary(node).has_reconciled; })) << node;
  }
  cluster_.SetFilter({});
  for (const size_t node : {size_t{0}, size_t{1}, kStandby}) RestartWithReplacement(node);
  cluster_.AddSnapshot(1, "after");
  EXPECT_THAT(cluster_.ListSnapshotIds(0), ElementsAre("before", "after"));
}

TEST_F(ReplacementTest, OldPartiesRollAnInterruptedReplacementForward) {
  bool is_interrupted = false;
  cluster_.SetFilter([&](const LogMessage& message) {
    if (message.sender != kStandby) return Delivery::kNormal;
    if (is_interrupted) return Delivery::kDropRequest;
    if (message.type.name != kAppendEntries.name ||
        FindReplacementEntry({}, 0, message.request.get<AppendRequest>().entries).index == 0)
      return Delivery::kNormal;
    is_interrupted = message.receiver == 1;
    return is_interrupted ? Delivery::kDropResponse : Delivery::kDropRequest;
  });
  cluster_.StopNode(2);
  EXPECT_TRUE(WaitUntil([&] { return GetSummary(1).replacement_entry.index > 0; }));
  cluster_.StartNode(2);
  EXPECT_TRUE(WaitUntil([&] { return cluster_.HasReplacement(0); }));
  cluster_.SetFilter({});
  for (size_t node = 0; node < 4; ++node) RestartWithReplacement(node);
  cluster_.StopNode(2);
  cluster_.AddSnapshot(1, "after");
  EXPECT_THAT(cluster_.ListSnapshotIds(kStandby), ElementsAre("before", "after"));
}

TEST_F(ReplacementTest, NoOrganizationCanProposeIt) {
  cluster_.UseLog(kStandby, [](QueryLog& log) {
    const PartyReplacement record{"bank2", "bank1"};
    EXPECT_THAT([&] { log.CommitRecord(record, kLogTestTimeout); },
                ThrowsMessage<UserError>(HasSubstr("cannot be proposed")));
  });
}

}  // namespace
}  // namespace tercet
