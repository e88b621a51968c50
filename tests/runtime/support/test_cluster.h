// The coordinators and workers of all organizations in this process, connected by TLS on loopback.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "plan/answer.h"
#include "runtime/runtime_coordinator.h"
#include "runtime/runtime_worker.h"
#include "tests/common/support/wait_until.h"
#include "tests/local/support/test_federation.h"
#include "tests/net/support/port_reservations.h"
#include "tests/net/support/test_network.h"

namespace tercet {

struct TestClusterOptions {
  std::map<std::string, size_t> worker_counts;  // default: 2
  uint64_t memory_budget_bytes = uint64_t{1} << 30;
  RuntimeWorkerOptions worker_options;
  std::map<std::string, FileSystem*>
      checkpoint_file_systems;  // by "organization/worker0"; default: the real one
  // Sees each message that leaves an organization. Called on several threads.
  std::function<void(const std::string& sender, const EgressKey& key, const Message& message)> tap;
};

// Plays the role of the query log: a restarted coordinator starts its unreleased batches again. Each worker
// holds a copy of all its organization's segments. For one test thread.
class TestCluster {
 public:
  static constexpr size_t kCoordinator = SIZE_MAX;

  // A coordinator, or the worker with that index.
  struct NodeId {
    std::string organization;
    size_t worker = kCoordinator;

    auto operator<=>(const NodeId&) const = default;
  };

  struct Result {
    std::string attempt_id;
    uint64_t round_count = 0;
    Answer answer;
    std::optional<std::string> failure;
  };

  // `data` must outlive the cluster.
  TestCluster(const TestFederation& data, TestClusterOptions options);
  ~TestCluster();

  std::vector<NodeId> ListNodes() const;
  RuntimeCoordinator& GetCoordinator(const std::string& organization);
  Transport& GetTransport(const NodeId& id);
  std::filesystem::path GetStateDirectory(const NodeId& id) const;
  void StopNode(const NodeId& id);
  // A worker restarts on a new port. With `is_wiped`, it has only its segments.
  void RestartNode(const NodeId& id, bool is_wiped = false);

  std::shared_ptr<const BatchPlan> CompilePlan(const BatchSpec& spec) const;
  // Only at `organization`, which adds its snapshots to `spec`.
  void StartBatchAt(const std::string& organization, BatchSpec spec, std::shared_ptr<const BatchPlan> plan);
  void StartBatch(const BatchSpec& spec);
  void ReleaseBatch(const std::string& batch_id);

  // Whether a phrase of the batch's status at `organization` contains `text`.
  bool IsWaitingFor(const std::string& organization, const std::string& batch_id, const std::string& text);
  // The result that the three computing parties' current coordinators agree on, if there is one.
  std::optional<Result> FindResult(const std::string& batch_id, size_t query);
  // Throws InternalError after a timeout.
  Result WaitForResult(const std::string& batch_id, size_t query);

 private:
  using QueryKey = std::pair<std::string, size_t>;

  struct Node {
    std::unique_ptr<SegmentStore> segments;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<RuntimeCoordinator> coordinator;
    std::unique_ptr<RuntimeWorker> worker;
  };

  struct Batch {
    BatchSpec spec;
    std::shared_ptr<const BatchPlan> plan;
  };

  struct PartyResults {
    std::map<QueryKey, QueryOutput> outputs;
    std::map<QueryKey, std::string> failures;
  };

  void CreateTransport(const NodeId& id);
  void StartCoordinator(const NodeId& id);
  void StartWorker(const NodeId& id);

  const TestFederation& data_;
  const TestClusterOptions options_;
  Federation federation_;
  const TestNetwork network_;
  const TemporaryDirectory directory_;
  PortReservations ports_;
  std::map<std::string, std::map<std::string, Batch>> batches_;  // by organization, then batch ID
  std::mutex mutex_;
  std::map<std::string, PartyResults> results_;
  std::map<NodeId, Node> nodes_;
};

}  // namespace tercet
