#include "tests/runtime/support/test_cluster.h"

#include <algorithm>
#include <ranges>
#include <thread>

#include "mpc/shares.h"

namespace tercet {
namespace {

using std::chrono::milliseconds;

// Short, so that tests with a stopped node are quick.
constexpr RuntimeTimeouts kTimeouts{.heartbeat_interval = milliseconds(50),
                                    .heartbeat_timeout = milliseconds(1'500),
                                    .recovery_delay = milliseconds(500)};

std::vector<std::string> ListOrganizations(const Federation& federation) {
  const auto names = std::views::keys(federation.organizations);
  return {names.begin(), names.end()};
}

std::string GetNodeName(const TestCluster::NodeId& id) {
  return id.worker == TestCluster::kCoordinator ? "coordinator" : "worker" + std::to_string(id.worker);
}

}  // namespace

TestCluster::TestCluster(const TestFederation& data, TestClusterOptions options)
    : data_(data),
      options_(std::move(options)),
      federation_(data.GetCatalog().federation),
      network_(ListOrganizations(federation_)) {
  for (auto& [name, organization] : federation_.organizations) {
    organization.coordinator_address = ports_.ReserveAddress();
    CreateTransport({name});
  }
  for (const std::string& name : ListOrganizations(federation_)) {
    StartCoordinator({name});
    const size_t worker_count = options_.worker_counts.contains(name) ? options_.worker_counts.at(name) : 2;
    for (size_t worker = 0; worker < worker_count; ++worker) RestartNode({name, worker});
    Check(WaitUntil([&] { return GetCoordinator(name).ListWorkers().size() == worker_count; }),
          "the workers did not join");
  }
}

TestCluster::~TestCluster() {
  for (const NodeId& id : ListNodes()) StopNode(id);
}

std::vector<TestCluster::NodeId> TestCluster::ListNodes() const {
  const auto ids = std::views::keys(nodes_);
  return {ids.begin(), ids.end()};
}

RuntimeCoordinator& TestCluster::GetCoordinator(const std::string& organization) {
  return *nodes_.at({organization}).coordinator;
}

Transport& TestCluster::GetTransport(const NodeId& id) { return *nodes_.at(id).transport; }

std::filesystem::path TestCluster::GetStateDirectory(const NodeId& id) const {
  return directory_.GetPath() / id.organization / GetNodeName(id);
}

void TestCluster::CreateTransport(const NodeId& id) {
  const bool is_coordinator = id.worker == kCoordinator;
  TransportOptions options = network_.MakeOptions(
      id.organization, is_coordinator ? Role::kCoordinator : Role::kWorker, GetNodeName(id));
  const std::string& address = federation_.organizations.at(id.organization).coordinator_address;
  if (is_coordinator) options.listen_address = address;
  if (options_.tap) {
    options.tap = [this, sender = id.organization](const EgressKey& key, std::string_view,
                                                   const Message& message) {
      options_.tap(sender, key, message);
    };
  }
  nodes_[id].transport = std::make_unique<Transport>(std::move(options));
}

void TestCluster::StartCoordinator(const NodeId& id) {
  const std::string& name = id.organization;
  RuntimeCoordinatorOptions options{.timeouts = kTimeouts};
  options.on_output = [this, name](const QueryOutput& output) {
    const std::lock_guard lock(mutex_);
    results_[name].outputs[{output.batch_id, output.query}] = output;
  };
  options.on_failure = [this, name](const QueryFailure& failure) {
    const std::lock_guard lock(mutex_);
    results_[name].failures[{failure.batch_id, failure.query}] = failure.error;
  };
  Node& node = nodes_.at(id);
  node.coordinator = std::make_unique<RuntimeCoordinator>(*node.transport, federation_, std::move(options));
  node.transport->StartServing();
  for (const Batch& batch : std::views::values(batches_[name]))
    node.coordinator->StartBatch(batch.spec, batch.plan);
  node.coordinator->BeginScheduling();
}

void TestCluster::StartWorker(const NodeId& id) {
  Node& node = nodes_.at(id);
  const NodeConfig config{
      .organization = id.organization,
      .name = GetNodeName(id),
      .coordinator_address = federation_.organizations.at(id.organization).coordinator_address,
      .state_directory = GetStateDirectory(id),
      .thread_count = 2,
      .memory_budget_bytes = options_.memory_budget_bytes};
  node.segments = std::make_unique<SegmentStore>(config.state_directory / "segments");
  for (const auto& [table, snapshot] : data_.GetSnapshots(id.organization)) {
    for (const Segment& segment : ListSegments(snapshot)) {
      const std::filesystem::path copy = config.state_directory / "upload";
      std::filesystem::copy_file(data_.GetStore().GetSegmentPath(segment.id), copy);
      node.segments->AddSegment(segment.id, copy);
    }
  }
  RuntimeWorkerOptions options = options_.worker_options;
  options.timeouts = kTimeouts;
  if (const auto entry = options_.checkpoint_file_systems.find(id.organization + "/" + config.name);
      entry != options_.checkpoint_file_systems.end()) {
    options.checkpoint_file_system = entry->second;
  }
  node.worker =
      std::make_unique<RuntimeWorker>(*node.transport, config, federation_, *node.segments, options);
  node.transport->StartServing();
}

void TestCluster::StopNode(const NodeId& id) {
  Node& node = nodes_[id];
  if (node.transport != nullptr) node.transport->Stop();
  node.coordinator.reset();
  node.worker.reset();
  node.transport.reset();
  const std::lock_guard lock(mutex_);
  if (id.worker == kCoordinator) results_.erase(id.organization);
}

void TestCluster::RestartNode(const NodeId& id, bool is_wiped) {
  StopNode(id);
  if (is_wiped) std::filesystem::remove_all(GetStateDirectory(id));
  CreateTransport(id);
  if (id.worker == kCoordinator) {
    StartCoordinator(id);
  } else {
    StartWorker(id);
  }
}

std::shared_ptr<const BatchPlan> TestCluster::CompilePlan(const BatchSpec& spec) const {
  return std::make_shared<const BatchPlan>(
      options_.worker_options.compile_batch(spec.catalog, spec.queries, spec.options));
}

void TestCluster::StartBatchAt(const std::string& organization, BatchSpec spec,
                               std::shared_ptr<const BatchPlan> plan) {
  spec.snapshots.merge(data_.GetSnapshots(organization));
  batches_[organization][spec.batch_id] = {spec, plan};
  if (const auto& coordinator = nodes_.at({organization}).coordinator) {
    coordinator->StartBatch(std::move(spec), std::move(plan));
  }
}

void TestCluster::StartBatch(const BatchSpec& spec) {
  const auto plan = CompilePlan(spec);
  for (const std::string& name : ListOrganizations(federation_)) StartBatchAt(name, spec, plan);
}

void TestCluster::ReleaseBatch(const std::string& batch_id) {
  for (auto& [organization, batches] : batches_) {
    batches.erase(batch_id);
    GetCoordinator(organization).ReleaseBatch(batch_id);
  }
}

bool TestCluster::IsWaitingFor(const std::string& organization, const std::string& batch_id,
                               const std::string& text) {
  return std::ranges::any_of(
      GetCoordinator(organization).GetProgress(batch_id).value().waiting_for,
      [&](const std::string& phrase) { return phrase.find(text) != std::string::npos; });
}

std::optional<TestCluster::Result> TestCluster::FindResult(const std::string& batch_id, size_t query) {
  const std::lock_guard lock(mutex_);
  const QueryKey key(batch_id, query);
  const auto& parties = federation_.computing_parties;
  PartyResults& first = results_[parties[0]];
  std::vector<Shares> shares;
  size_t failure_count = 0;
  for (const std::string& party : parties) {
    PartyResults& results = results_[party];
    failure_count += results.failures.count(key);
    if (first.outputs.contains(key) && results.outputs.contains(key) &&
        results.outputs[key].attempt_id == first.outputs[key].attempt_id) {
      shares.push_back(DeserializeShares(results.outputs[key].shares.bytes));
    }
  }
  if (failure_count == parties.size()) return Result{.failure = first.failures[key]};
  if (shares.size() < parties.size()) return std::nullopt;
  const BatchPlan& plan = *batches_.at(parties[0]).at(batch_id).plan;
  return Result{
      .attempt_id = first.outputs[key].attempt_id,
      .round_count = first.outputs[key].round_count,
      .answer = DecodeAnswer(plan.queries[query].columns, OpenShares(std::span<const Shares, 3>(shares)))};
}

TestCluster::Result TestCluster::WaitForResult(const std::string& batch_id, size_t query) {
  std::optional<Result> result;
  Check(WaitUntil([&] { return (result = FindResult(batch_id, query)).has_value(); }),
        "query " + std::to_string(query) + " of batch " + batch_id + " has no result");
  return *result;
}

}  // namespace tercet
