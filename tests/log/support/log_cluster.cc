#include "tests/log/support/log_cluster.h"

#include <algorithm>

namespace tercet {

using namespace std::chrono_literals;

LogCluster::LogCluster(std::chrono::milliseconds replacement_timeout)
    : replacement_timeout_(replacement_timeout) {
  for (size_t node = 0; node < nodes_.size(); ++node) StartNode(node);
}

LogCluster::~LogCluster() {
  for (size_t node = 0; node < nodes_.size(); ++node) StopNode(node);
}

std::filesystem::path LogCluster::GetDirectory(size_t node) const {
  return directory_.GetPath() / kLogOrganizations[node];
}

void LogCluster::StartNode(size_t node) {
  LogCall call = [this, node](const std::string& organization, const MessageType& type,
                              const nlohmann::json& request, std::chrono::milliseconds,
                              const std::stop_token&) {
    const size_t receiver = std::ranges::find(kLogOrganizations, organization) - kLogOrganizations.begin();
    return SendMessage({node, receiver, type, request});
  };
  LogContext context{
      network_.IssueIdentity(kLogOrganizations[node], Role::kCoordinator, "coordinator"),
      {network_.GetTrustStore()},
      kLogParties,
      std::move(call),
      {.retry_interval = 2ms, .poll_interval = 20ms, .replacement_timeout = replacement_timeout_}};
  std::ranges::copy(nodes_[node].added_trust_stores, std::back_inserter(context.trust_stores));
  context.has_live_workers = [this, node] { return nodes_[node].has_live_workers.load(); };
  if (replacement_timeout_ > 0ms) {
    if (nodes_[node].knows_standby_party) context.standby_party = kLogOrganizations[3];
    context.observe_replacement = [this, node](const PartyReplacement& replacement) {
      nodes_[node].replacement = std::make_shared<const PartyReplacement>(replacement);
    };
  }
  if (const auto replacement = nodes_[node].replacement.load()) {
    context.replacement = *replacement;
    context.parties = replacement->ApplyTo(context.parties);
  }
  const std::scoped_lock lock(nodes_[node].mutex);
  nodes_[node].log = std::make_unique<QueryLog>(std::move(context), GetDirectory(node));
  nodes_[node].is_running = true;
  nodes_[node].log->Start();
}

void LogCluster::StopNode(size_t node) {
  if (!nodes_[node].is_running.exchange(false)) return;
  nodes_[node].log->Stop();
  std::unique_ptr<QueryLog> log;  // destroyed without the lock, which its threads may need
  const std::scoped_lock lock(nodes_[node].mutex);
  log = std::move(nodes_[node].log);
}

void LogCluster::WipeDisk(size_t node) {
  std::filesystem::remove_all(GetDirectory(node));
  nodes_[node].replacement.store(nullptr);
}

void LogCluster::BackUpDisk(size_t node) {
  const std::string backup = GetDirectory(node).string() + ".backup";
  std::filesystem::remove_all(backup);
  std::filesystem::copy(GetDirectory(node), backup);
}

void LogCluster::RestoreDisk(size_t node) {
  WipeDisk(node);
  std::filesystem::copy(GetDirectory(node).string() + ".backup", GetDirectory(node));
}

void LogCluster::SetFilter(std::function<Delivery(const LogMessage&)> filter) {
  const std::scoped_lock lock(filter_mutex_);
  filter_ = std::move(filter);
}

nlohmann::json LogCluster::SendMessage(const LogMessage& message) {
  std::unique_lock lock(filter_mutex_);
  const Delivery delivery = filter_ ? filter_(message) : Delivery::kNormal;
  lock.unlock();
  if (delivery == Delivery::kDropRequest) throw EnvironmentError("the request was dropped");
  if (message.type.name == kAppendEntries.name) std::this_thread::sleep_for(append_latency_.load());
  nlohmann::json response = DeliverMessage(message);
  if (delivery == Delivery::kDropResponse) throw EnvironmentError("the response was dropped");
  return response;
}

nlohmann::json LogCluster::DeliverMessage(const LogMessage& message) {
  nlohmann::json response;
  UseLog(message.receiver, [&](QueryLog& log) {
    response = log.HandleRequest(kLogOrganizations[message.sender], message.type, message.request);
  });
  return response;
}

void LogCluster::UseLog(size_t node, const std::function<void(QueryLog&)>& function) {
  if (!nodes_[node].is_running) throw EnvironmentError("the node is stopped");
  const std::shared_lock lock(nodes_[node].mutex);
  if (!nodes_[node].log) throw EnvironmentError("the node is stopped");
  function(*nodes_[node].log);
}

Statement LogCluster::SignRecord(size_t node, const Record& record) const {
  return SignStatement(network_.IssueIdentity(kLogOrganizations[node], Role::kCoordinator, "coordinator"),
                       SerializeRecord(record));
}

void LogCluster::AddSnapshot(size_t node, const std::string& snapshot_id, std::chrono::milliseconds timeout) {
  UseLog(node, [&](QueryLog& log) {
    log.CommitRecord(SnapshotRecord{.snapshot_id = snapshot_id, .table = snapshot_id}, timeout);
  });
}

std::vector<std::string> LogCluster::ListSnapshotIds(size_t node) {
  std::vector<std::string> snapshot_ids;
  UseLog(node, [&](QueryLog& log) {
    log.CatchUp(kLogTestTimeout);
    log.AuditLog();
    log.ReadState([&](const LogState& state) {
      for (const auto& [version, snapshot] : state.GetSnapshots())
        snapshot_ids.push_back(snapshot.record->snapshot_id);
    });
  });
  return snapshot_ids;
}

}  // namespace tercet
