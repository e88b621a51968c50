// Stops a coordinator at each durable write of an operation in turn, drops what it had not synced, and
// crashes it again while it recovers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <future>

#include "log/log_store.h"
#include "tests/server/support/test_deployment.h"

namespace tercet {
namespace {

constexpr size_t kNoFailure = std::numeric_limits<size_t>::max();

template <typename Value>
bool IsReady(const std::future<Value>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// The parameter is the organization whose coordinator crashes.
class CrashPointTest : public testing::TestWithParam<std::string> {
 protected:
  CrashPointTest() {
    deployment_.AddDefaultSnapshots();
    deployment_.ApproveAtAllOwners({kTotalQuery}, "auditor");
  }

  // Runs `operation` while the disk fails after `write_count` writes, and calls `inspect_disk` after the
  // first crash. Returns false if the operation needed fewer writes.
  bool RunWithCrash(size_t write_count, const std::function<void()>& operation,
                    const std::function<void()>& inspect_disk) {
    file_system_.FailAfterWrites(write_count);
    std::future<void> completion = std::async(std::launch::async, operation);
    const auto wait_for_failure = [&] {
      EXPECT_TRUE(WaitUntil([&] { return file_system_.HasFailed() || IsReady(completion); }));
    };
    wait_for_failure();
    const bool has_failed = file_system_.HasFailed();
    CrashNode();
    inspect_disk();
    // Recovery writes a promise, the reconciled log, and then whatever the first crash interrupted.
    file_system_.FailAfterWrites(write_count % 5);
    deployment_.StartNode(node_);
    wait_for_failure();
    CrashNode();
    deployment_.StartNode(node_);
    completion.get();
    deployment_.GetClient(GetParam()).WaitUntilReady(1);
    return has_failed;
  }

  void CrashNode() {
    file_system_.FailAfterWrites(0);  // closing the database must not sync it
    deployment_.StopNode(node_);
    disk_.Crash();
  }

  bool HasLoggedText(const std::string& text) const {
    const LogStore store(deployment_.GetStateDirectory(node_) / "log");
    return std::ranges::any_of(
        store.ReadEntries(1, store.GetLastPosition().index),
        [&](const LogEntry& entry) { return entry.statement.text.find(text) != std::string::npos; });
  }

  bool IsStalledBy(Client& client, const std::string& batch_id, const std::string& text) {
    return std::ranges::any_of(client.GetStatus(batch_id).waiting_for, [&](const std::string& reason) {
      return reason.find(text) != std::string::npos;
    });
  }

  TestDeployment deployment_;
  const std::string node_ = GetParam() + "/coordinator";
  CrashingDisk& disk_ = deployment_.InstallCrashingDisk(node_);
  CrashingFileSystem& file_system_ = disk_.GetFileSystem();
  Client& auditor_ = deployment_.GetClient("auditor");
};

TEST_P(CrashPointTest, AcceptanceAndReleaseHappenOnce) {
  const bool is_party = GetParam() != "auditor";
  Client& west = deployment_.GetClient("west");
  size_t write_count = 0;
  for (bool has_crashed = true; has_crashed; ++write_count) {
    const std::string batch_id = fmt::format("crash-{}-batch", write_count);
    std::atomic<uint64_t> log_index = 0;
    const auto run_batch = [&] {
      log_index = west.Submit({batch_id, {kTotalQuery}, "auditor"}).log_index;
      EXPECT_EQ(FetchCsv(auditor_, batch_id, "total"), kTotalAnswer);
    };
    // What has been acknowledged must be on this disk, and not merely recoverable from the other parties.
    const auto inspect_disk = [&] {
      if (!is_party || log_index == 0) return;
      EXPECT_TRUE(HasLoggedText(batch_id));
      if (!west.GetStatus(batch_id).IsFinished()) return;
      EXPECT_THAT(file_system_.ListDirectory(deployment_.GetStateDirectory(node_) / "outputs"),
                  testing::Contains(testing::MatchesRegex(fmt::format("{}-.*\\.value", log_index.load()))));
    };
    has_crashed = RunWithCrash(write_count, run_batch, inspect_disk);
    EXPECT_EQ(west.Submit({batch_id, {kTotalQuery}, "auditor"}).log_index, log_index);
  }
  EXPECT_GT(write_count, 10);
  EXPECT_EQ(west.ListBatches().size(), write_count);
  for (const BatchStatus& batch : west.ListBatches())
    EXPECT_EQ(FetchCsv(auditor_, batch.batch_id, "total"), kTotalAnswer);
}

TEST_P(CrashPointTest, AFullDiskIsNamedAndLosesNothing) {
  deployment_.StopNode("west/worker1");
  auditor_.Submit({"night", {kTotalQuery}, "auditor"});
  Client& client = deployment_.GetClient(GetParam());
  client.GetStatus("night");
  file_system_.FailAfterWrites(0);
  deployment_.StartNode("west/worker1");
  EXPECT_TRUE(WaitUntil([&] { return IsStalledBy(client, "night", "disk is full"); }));
  EXPECT_TRUE(WaitUntil([&] { return IsStalledBy(auditor_, "night", GetParam()); }));
  EXPECT_FALSE(auditor_.GetStatus("night").IsFinished());
  file_system_.FailAfterWrites(kNoFailure);
  EXPECT_EQ(FetchCsv(auditor_, "night", "total"), kTotalAnswer);
}

// The sequencer, another computing party, and the recipient.
INSTANTIATE_TEST_SUITE_P(Coordinators, CrashPointTest, testing::Values("office", "north", "auditor"));

using SnapshotCrashPointTest = CrashPointTest;

TEST_P(SnapshotCrashPointTest, AConfirmedSnapshotIsCompleteAndAnAbandonedOneLeavesNoFiles) {
  Client& owner = deployment_.GetClient(GetParam());
  size_t write_count = 0;
  for (bool has_crashed = true; has_crashed; ++write_count) {
    uint64_t version = 0;
    const auto add_snapshot = [&] {
      version = deployment_.AddSales(GetParam(), fmt::format("1,EU,{}\n", write_count)).info.version;
    };
    has_crashed = RunWithCrash(write_count, add_snapshot, [] {});
    const std::string batch_id = fmt::format("night{}", write_count);
    EXPECT_EQ(auditor_.Submit({batch_id, {kTotalQuery}, "auditor"}).versions.at("sales").at(GetParam()),
              version);
    EXPECT_EQ(FetchCsv(auditor_, batch_id, "total"),
              fmt::format("region,total\nEU,{}.50\nUS,202.00\n", 101 + write_count));
  }
  EXPECT_GT(write_count, 5);
  for (const SnapshotInfo& snapshot : owner.ListSnapshots()) {
    if (snapshot.owner == GetParam()) owner.DropSnapshot(snapshot.version);
  }
  EXPECT_TRUE(WaitUntil([&] {
    return deployment_.ListStateFiles(GetParam() + "/worker1", "segments").empty() &&
           deployment_.ListStateFiles(GetParam() + "/worker1", "segment_lists").empty();
  }));
}

INSTANTIATE_TEST_SUITE_P(Coordinators, SnapshotCrashPointTest, testing::Values("south"));

}  // namespace
}  // namespace tercet
