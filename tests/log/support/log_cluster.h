// Four coordinators' logs on real SQLite files, connected by function calls that a test can drop or repeat.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

#include "common/files.h"
#include "log/query_log.h"
#include "tests/net/support/test_network.h"

namespace tercet {

// Nodes 0 to 2 are the computing parties, and node 3 only follows.
inline const std::vector<std::string> kLogOrganizations = {"office", "bank2", "bank3", "bank1"};
inline const ComputingParties kLogParties = {"office", "bank2", "bank3"};
// Reached only by a failing test.
inline constexpr std::chrono::seconds kLogTestTimeout{60};

struct LogMessage {
  size_t sender = 0;
  size_t receiver = 0;
  MessageType type;
  nlohmann::json request;
};

enum class Delivery { kNormal, kDropRequest, kDropResponse };

// Thread-safe, but one thread at a time may start or stop a given node.
class LogCluster {
 public:
  // Starts all nodes. With a `replacement_timeout`, node 3 is the standby party.
  explicit LogCluster(std::chrono::milliseconds replacement_timeout = {});
  ~LogCluster();

  void StartNode(size_t node);
  void StopNode(size_t node);
  // Whether the node has learned of a replacement, which applies from its next start until its disk is wiped.
  bool HasReplacement(size_t node) const { return nodes_[node].replacement.load() != nullptr; }
  // These three require a stopped node.
  void WipeDisk(size_t node);
  void BackUpDisk(size_t node);
  void RestoreDisk(size_t node);

  // From its next start, the node also verifies logged statements with `trust_store`.
  void AddTrustStore(size_t node, const TrustStore& trust_store) {
    nodes_[node].added_trust_stores.push_back(trust_store);
  }

  // From its next start, the node runs a policy from before the vote that named the standby party.
  void RemoveStandbyParty(size_t node) { nodes_[node].knows_standby_party = false; }

  void SetHasLiveWorkers(size_t node, bool has_live_workers) {
    nodes_[node].has_live_workers = has_live_workers;
  }

  // `filter` decides the fate of each later message. Calls to it are serialized.
  void SetFilter(std::function<Delivery(const LogMessage&)> filter);
  // Simulates the round trip of the sequencer's appends.
  void SetAppendLatency(std::chrono::milliseconds latency) { append_latency_ = latency; }
  // Bypasses the filter. Throws what the receiver throws.
  nlohmann::json DeliverMessage(const LogMessage& message);

  // Throws EnvironmentError if the node is stopped. The node cannot be destroyed while `function` runs.
  void UseLog(size_t node, const std::function<void(QueryLog&)>& function);
  Statement SignRecord(size_t node, const Record& record) const;
  // Commits a snapshot record with that ID.
  void AddSnapshot(size_t node, const std::string& snapshot_id,
                   std::chrono::milliseconds timeout = kLogTestTimeout);
  // Catches up, verifies the stored log, and returns the IDs of its snapshots in order.
  std::vector<std::string> ListSnapshotIds(size_t node);
  std::filesystem::path GetDirectory(size_t node) const;

 private:
  struct Node {
    std::shared_mutex mutex;
    std::atomic<bool> is_running = false;
    std::atomic<bool> has_live_workers = true;
    std::atomic<std::shared_ptr<const PartyReplacement>> replacement;
    bool knows_standby_party = true;
    std::vector<TrustStore> added_trust_stores;
    std::unique_ptr<QueryLog> log;
  };

  nlohmann::json SendMessage(const LogMessage& message);

  const std::chrono::milliseconds replacement_timeout_;
  TemporaryDirectory directory_;
  TestNetwork network_{kLogOrganizations};
  std::atomic<std::chrono::milliseconds> append_latency_{};
  std::mutex filter_mutex_;
  std::function<Delivery(const LogMessage&)> filter_;
  std::array<Node, 4> nodes_;
};

}  // namespace tercet
