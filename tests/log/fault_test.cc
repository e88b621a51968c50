// Whatever fails, one disk at a time: an acknowledged entry is never lost, and all logs agree.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>
#include <random>
#include <thread>

#include "tests/log/support/log_cluster.h"

namespace tercet {
namespace {

using namespace std::chrono_literals;

enum class DiskFault { kNone, kWipe, kRollBack };

void RestartNode(LogCluster& cluster, size_t node, DiskFault fault) {
  cluster.StopNode(node);
  if (fault == DiskFault::kWipe) cluster.WipeDisk(node);
  if (fault == DiskFault::kRollBack) cluster.RestoreDisk(node);
  cluster.StartNode(node);
}

void BackUpNode(LogCluster& cluster, size_t node) {
  cluster.StopNode(node);
  cluster.BackUpDisk(node);
  cluster.StartNode(node);
}

void ExpectOneLog(LogCluster& cluster, const std::vector<std::string>& acknowledged_ids) {
  cluster.AddSnapshot(0, "last");
  const std::vector<std::string> snapshot_ids = cluster.ListSnapshotIds(0);
  for (const std::string& snapshot_id : acknowledged_ids)
    EXPECT_EQ(std::ranges::count(snapshot_ids, snapshot_id), 1) << snapshot_id;
  for (size_t node = 1; node < 4; ++node)
    EXPECT_EQ(cluster.ListSnapshotIds(node), snapshot_ids) << "node " << node;
}

// Lets `write_count` messages that cause a durable write pass, drops the response of the last one and then
// every message, and returns once that has happened. `trigger` runs first.
void CutNetworkAfterWrites(LogCluster& cluster, size_t write_count, const std::function<void()>& trigger) {
  const auto is_cut = std::make_shared<std::promise<void>>();
  cluster.SetFilter([is_cut, write_count](const LogMessage& message) mutable {
    if (write_count == 0) return Delivery::kDropRequest;
    const bool is_write = message.type.name == kPromiseEpoch.name || message.type.name == kAppendEntries.name;
    if (!is_write || --write_count > 0) return Delivery::kNormal;
    is_cut->set_value();
    return Delivery::kDropResponse;
  });
  trigger();
  is_cut->get_future().wait();
}

class CrashPointTest : public testing::TestWithParam<std::tuple<size_t, DiskFault>> {};

// A commit has three writes, and a recovery six: three promises and three appends.
TEST_P(CrashPointTest, SurvivesACrashAtEachWriteOfACommitAndOfItsRecovery) {
  const auto [faulty_node, fault] = GetParam();
  LogCluster cluster;
  BackUpNode(cluster, faulty_node);
  std::vector<std::string> acknowledged_ids;
  for (size_t commit_writes = 1; commit_writes <= 3; ++commit_writes) {
    for (size_t recovery_writes = 1; recovery_writes <= 6; ++recovery_writes) {
      const std::string& snapshot_id =
          acknowledged_ids.emplace_back(fmt::format("{}-{}", commit_writes, recovery_writes));
      cluster.AddSnapshot(3, snapshot_id + "-before");
      std::future<void> commit;
      CutNetworkAfterWrites(cluster, commit_writes, [&] {
        commit = std::async(std::launch::async, [&] { cluster.AddSnapshot(3, snapshot_id); });
      });
      RestartNode(cluster, faulty_node, fault);
      CutNetworkAfterWrites(cluster, recovery_writes, [] {});
      RestartNode(cluster, faulty_node, fault);
      cluster.SetFilter({});
      commit.get();
      acknowledged_ids.push_back(snapshot_id + "-before");
    }
  }
  ExpectOneLog(cluster, acknowledged_ids);
}

INSTANTIATE_TEST_SUITE_P(Parties, CrashPointTest,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(DiskFault::kNone, DiskFault::kWipe,
                                                          DiskFault::kRollBack)));

// Drops one message in twenty, and keeps some to deliver them again, epochs later.
class UnreliableNetwork {
 public:
  UnreliableNetwork(LogCluster& cluster, uint64_t seed) : cluster_(cluster) {
    cluster.SetFilter([this, random = std::mt19937_64(seed)](const LogMessage& message) mutable {
      const uint64_t draw = random() % 40;
      if (draw < 8 && message.type.name != kFollowLog.name) {
        const std::scoped_lock lock(mutex_);
        delayed_messages_.push_back(message);
      }
      return draw == 0 ? Delivery::kDropRequest : draw == 1 ? Delivery::kDropResponse : Delivery::kNormal;
    });
  }
  ~UnreliableNetwork() { cluster_.SetFilter({}); }

  // Returns how many of them their receivers rejected.
  size_t ReplayMessages(std::mt19937_64& random, size_t message_count) {
    std::vector<LogMessage> messages;
    {
      const std::scoped_lock lock(mutex_);
      std::ranges::sample(delayed_messages_, std::back_inserter(messages), message_count, random);
    }
    return std::ranges::count_if(messages, [&](const LogMessage& message) {
      try {
        cluster_.DeliverMessage(message);
        return false;
      } catch (const EnvironmentError&) {
        return true;
      }
    });
  }

 private:
  LogCluster& cluster_;
  std::mutex mutex_;
  std::vector<LogMessage> delayed_messages_;
};

std::vector<std::string> AddSnapshotsUntilStopped(LogCluster& cluster, size_t node,
                                                  const std::stop_token& stop_token) {
  std::vector<std::string> acknowledged_ids;
  for (size_t index = 0; !stop_token.stop_requested(); ++index) {
    const std::string snapshot_id = fmt::format("{}-{}", node, index);
    try {
      cluster.AddSnapshot(node, snapshot_id, 200ms);
      acknowledged_ids.push_back(snapshot_id);
    } catch (const EnvironmentError&) {
      std::this_thread::yield();
    }
  }
  return acknowledged_ids;
}

class RandomFaultTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomFaultTest, KeepsEveryAcknowledgedEntry) {
  constexpr int kFaultCount = 10;
  std::mt19937_64 random(GetParam());
  LogCluster cluster;
  for (size_t node = 0; node < 4; ++node) BackUpNode(cluster, node);
  std::vector<std::string> acknowledged_ids;
  {
    UnreliableNetwork network(cluster, random());
    std::array<std::vector<std::string>, 4> ids_by_writer;
    std::vector<std::jthread> writers;
    for (const size_t node : {0, 1, 3}) {
      writers.emplace_back([&, node](const std::stop_token& stop_token) {
        ids_by_writer[node] = AddSnapshotsUntilStopped(cluster, node, stop_token);
      });
    }
    size_t rejected_count = 0;
    for (int step = 0; step < kFaultCount; ++step) {
      if (random() % 2 == 0) BackUpNode(cluster, random() % 4);
      const size_t faulty_node = random() % 4;
      RestartNode(cluster, faulty_node, static_cast<DiskFault>(random() % 3));
      rejected_count += network.ReplayMessages(random, 10);
      // The next disk is lost only after this one has caught up.
      cluster.AddSnapshot(faulty_node, acknowledged_ids.emplace_back(fmt::format("step-{}", step)));
    }
    writers.clear();
    for (const auto& ids : ids_by_writer)
      acknowledged_ids.insert(acknowledged_ids.end(), ids.begin(), ids.end());
    EXPECT_GT(rejected_count, 0);
  }
  ExpectOneLog(cluster, acknowledged_ids);
}

// TERCET_FAULT_SEEDS sets the number of seeds for a longer run.
uint64_t GetSeedCount() {
  const char* count = std::getenv("TERCET_FAULT_SEEDS");
  return count == nullptr ? 6 : std::stoull(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(0, GetSeedCount()));

}  // namespace
}  // namespace tercet
