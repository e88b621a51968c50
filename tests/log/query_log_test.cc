#include "log/query_log.h"

#include <gmock/gmock.h>

#include "common/threads.h"
#include "tests/common/support/wait_until.h"
#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;
using testing::ThrowsMessage;

bool IsAppendOfEntries(const LogMessage& message) {
  return message.type.name == kAppendEntries.name && !message.request.at("entries").empty();
}

TEST(QueryLogTest, EveryOrganizationSeesTheSameOrder) {
  LogCluster cluster;
  for (size_t node = 0; node < 4; ++node) cluster.AddSnapshot(node, std::to_string(node));
  for (size_t node = 0; node < 4; ++node)
    EXPECT_THAT(cluster.ListSnapshotIds(node), ElementsAre("0", "1", "2", "3"));
}

TEST(QueryLogTest, ReportsARejectedRecordToItsAuthor) {
  LogCluster cluster;
  cluster.UseLog(3, [](QueryLog& log) {
    EXPECT_THAT([&] { log.CommitRecord(OverflowRecord{"night"}, kLogTestTimeout); },
                ThrowsMessage<UserError>(HasSubstr("there is no batch night")));
  });
}

TEST(QueryLogTest, CommitsConcurrentStatementsInGroups) {
  constexpr size_t kStatementCount = 60;
  LogCluster cluster;
  cluster.AddSnapshot(0, "first");
  size_t append_count = 0;
  cluster.SetFilter([&](const LogMessage& message) {
    append_count += IsAppendOfEntries(message) && message.receiver == 1 ? 1 : 0;
    return Delivery::kNormal;
  });
  cluster.SetAppendLatency(60ms);
  RunInParallel(kStatementCount,
                [&](size_t index) { cluster.AddSnapshot(index % 4, std::to_string(index)); });
  cluster.SetFilter({});
  EXPECT_THAT(cluster.ListSnapshotIds(3), SizeIs(kStatementCount + 1));
  EXPECT_LT(append_count, kStatementCount / 2);
}

TEST(QueryLogTest, CommitsNothingWhileAPartyIsDownAndNamesIt) {
  LogCluster cluster;
  cluster.AddSnapshot(3, "before");
  cluster.StopNode(2);
  EXPECT_THROW(cluster.AddSnapshot(3, "during", 100ms), EnvironmentError);
  cluster.UseLog(3, [](QueryLog& log) {
    EXPECT_TRUE(WaitUntil([&] { return log.GetStallReason().find("bank3") != std::string::npos; }));
  });
  EXPECT_THAT(cluster.ListSnapshotIds(1), ElementsAre("before"));
  cluster.StartNode(2);
  cluster.AddSnapshot(3, "after");
  EXPECT_EQ(cluster.ListSnapshotIds(2).back(), "after");
}

TEST(QueryLogTest, CatchingUpWaitsForOwnCommandsThatMayYetCommit) {
  LogCluster cluster;
  cluster.AddSnapshot(3, "first");
  std::atomic<bool> is_in_flight = false;
  cluster.SetFilter([&](const LogMessage& message) {
    if (IsAppendOfEntries(message)) is_in_flight = true;
    return is_in_flight && message.receiver == 2 ? Delivery::kDropRequest : Delivery::kNormal;
  });
  cluster.UseLog(3, [&](QueryLog& log) {
    while (!is_in_flight) EXPECT_THROW(log.CommitRecord(DropRecord{"first"}, 100ms), EnvironmentError);
    EXPECT_THROW(log.CatchUp(100ms), EnvironmentError);
  });
  EXPECT_THAT(cluster.ListSnapshotIds(1), ElementsAre("first"));
  cluster.SetFilter({});
  cluster.UseLog(3, [](QueryLog& log) { log.CatchUp(kLogTestTimeout); });
}

TEST(QueryLogTest, AWipedSequencerIsNotReadyUntilBothOtherPartiesAnswer) {
  LogCluster cluster;
  cluster.AddSnapshot(0, "kept");
  cluster.StopNode(0);
  cluster.StopNode(1);
  cluster.WipeDisk(0);
  cluster.StartNode(0);
  cluster.UseLog(0, [](QueryLog& log) {
    EXPECT_THROW(log.CatchUp(100ms), EnvironmentError);
    EXPECT_FALSE(log.IsReady());
  });
  cluster.StartNode(1);
  EXPECT_THAT(cluster.ListSnapshotIds(0), ElementsAre("kept"));
}

TEST(QueryLogTest, ADelayedAppendOfAWipedSequencerDoesNotForkTheLog) {
  LogCluster cluster;
  cluster.AddSnapshot(0, "first");
  std::vector<LogMessage> delayed_messages;
  cluster.SetFilter([&](const LogMessage& message) {
    if (!IsAppendOfEntries(message) || message.receiver == 0) return Delivery::kNormal;
    delayed_messages.push_back(message);
    return Delivery::kDropRequest;
  });
  EXPECT_THROW(cluster.AddSnapshot(0, "lost", 200ms), EnvironmentError);
  cluster.StopNode(0);
  cluster.SetFilter({});
  cluster.WipeDisk(0);
  cluster.StartNode(0);
  ASSERT_FALSE(delayed_messages.empty());
  // Both before and after the new epoch uses the same index.
  for (const bool is_index_used : {false, true}) {
    if (is_index_used) cluster.AddSnapshot(0, "second");
    cluster.ListSnapshotIds(0);
    for (const LogMessage& message : delayed_messages)
      EXPECT_THROW(cluster.DeliverMessage(message), EnvironmentError);
  }
  for (size_t node = 0; node < 4; ++node)
    EXPECT_THAT(cluster.ListSnapshotIds(node), ElementsAre("first", "second"));
}

TEST(QueryLogTest, ARestoredLongerTailOfAnOlderEpochLoses) {
  LogCluster cluster;
  cluster.AddSnapshot(0, "first");
  bool has_own_tail = false;
  cluster.SetFilter([&](const LogMessage& message) {
    has_own_tail |= IsAppendOfEntries(message) && message.receiver == 0;
    return IsAppendOfEntries(message) && message.receiver != 0 ? Delivery::kDropRequest : Delivery::kNormal;
  });
  EXPECT_THROW(cluster.AddSnapshot(0, "uncommitted", 200ms), EnvironmentError);
  cluster.StopNode(0);
  cluster.SetFilter({});
  ASSERT_TRUE(has_own_tail);
  cluster.BackUpDisk(0);
  cluster.WipeDisk(0);
  cluster.StartNode(0);
  cluster.AddSnapshot(0, "second");
  cluster.StopNode(0);
  cluster.RestoreDisk(0);
  cluster.StartNode(0);
  for (size_t node = 0; node < 4; ++node)
    EXPECT_THAT(cluster.ListSnapshotIds(node), ElementsAre("first", "second"));
}

TEST(QueryLogTest, ReplacesACorruptDatabase) {
  LogCluster cluster;
  cluster.AddSnapshot(1, "a-recognizable-id");
  cluster.StopNode(1);
  const std::filesystem::path path = cluster.GetDirectory(1) / "log.sqlite";
  std::string bytes = ReadFile(path);
  bytes.at(bytes.find("a-recognizable-id")) = 'b';
  WriteFileAtomically(path, bytes);
  cluster.StartNode(1);
  EXPECT_THAT(cluster.ListSnapshotIds(1), ElementsAre("a-recognizable-id"));

  cluster.StopNode(1);
  WriteFileAtomically(path, std::string(8192, 'x'));
  cluster.StartNode(1);
  EXPECT_THAT(cluster.ListSnapshotIds(1), ElementsAre("a-recognizable-id"));
}

TEST(QueryLogTest, CatchesUpInSeveralChunks) {
  LogCluster cluster;
  for (const char letter : {'a', 'b', 'c'}) cluster.AddSnapshot(0, std::string(size_t{3} << 20, letter));
  for (const size_t node : {0, 3}) {
    cluster.StopNode(node);
    cluster.WipeDisk(node);
    cluster.StartNode(node);
    EXPECT_EQ(cluster.ListSnapshotIds(node).size(), 3);
  }
}

TEST(QueryLogTest, AFollowerRejectsALogThatLostItsEntriesAndCanRestoreIt) {
  LogCluster cluster;
  cluster.AddSnapshot(3, "first");
  for (size_t node = 0; node < 4; ++node) cluster.StopNode(node);
  for (size_t node = 0; node < 3; ++node) cluster.WipeDisk(node);
  for (size_t node = 0; node < 4; ++node) cluster.StartNode(node);
  cluster.AddSnapshot(0, "forked");
  cluster.UseLog(3, [](QueryLog& log) {
    EXPECT_TRUE(
        WaitUntil([&] { return log.GetStallReason().find("lacks the follower") != std::string::npos; }));
    EXPECT_FALSE(log.IsReady());
  });

  for (size_t node = 0; node < 4; ++node) cluster.StopNode(node);
  for (size_t node = 0; node < 3; ++node) {
    cluster.WipeDisk(node);
    std::filesystem::copy(cluster.GetDirectory(3), cluster.GetDirectory(node));
  }
  for (size_t node = 0; node < 4; ++node) cluster.StartNode(node);
  cluster.AddSnapshot(3, "second");
  EXPECT_THAT(cluster.ListSnapshotIds(1), ElementsAre("first", "second"));
}

TEST(QueryLogTest, OnlyTheSequencerMayDriveAReplica) {
  LogCluster cluster;
  EXPECT_THAT([&] { cluster.DeliverMessage({3, 1, kPromiseEpoch, PromiseRequest{"", 99}}); },
              ThrowsMessage<UserError>(HasSubstr("only the sequencer")));
}

}  // namespace
}  // namespace tercet
