#include "server/node/node.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "common/directory_lock.h"
#include "common/threads.h"
#include "server/failover/disk_state.h"
#include "server/failover/mirror_sender.h"
#include "server/failover/mirrored_files.h"
#include "server/failover/voter.h"
#include "server/node/coordinator.h"
#include "server/node/voting_node.h"
#include "server/node/worker.h"
#include "server/storage/policy_store.h"
#include "server/storage/replacement_store.h"
#include "server/storage/withdrawn_keys.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kRestartRetryInterval{1};
constexpr int kReportedRestartFailureCount = 3;

// Every service holds its policy as a constant. A change restarts them, which is as safe as a crash.
class RestartableNode : public Node {
 public:
  RestartableNode(const NodeConfig& config, NodeOptions options)
      : config_(config),
        options_(std::move(options)),
        file_federation_(LoadFederation(config.federation_file)),
        state_lock_(config.state_directory),
        file_(std::make_shared<PolicyFile>(config.federation_file, file_federation_.policy_hash)),
        policies_(config.state_directory),
        previous_file_hash_(policies_.ReadFileHash()),
        policy_(policies_.FindCurrentPolicy(file_federation_.policy_hash)),
        replacement_(LoadReplacement(config.state_directory)),
        succession_(LoadSuccession(config.state_directory)) {
    std::filesystem::permissions(config.state_directory, std::filesystem::perms::owner_all);
    if (config.role == Role::kCoordinator && config.voter_addresses.empty() &&
        HasStateVersion(config.state_directory))
      SupersedeFormerStandby(config.state_directory);
    if (config.role == Role::kWorker && config.voter_addresses.empty())
      RemoveVoterState(config.state_directory / kVoterDirectoryName);
    StartServices();
    restart_thread_ = std::jthread([this](const std::stop_token& stop_token) { ServeRestarts(stop_token); });
  }

 private:
  Federation MakeFederation(const std::optional<PolicyDocument>& document) const {
    if (!document) return file_federation_;
    Federation federation = ParsePolicyDocument(*document);
    federation.organizations =
        MergeLocalOrganizations(*document, file_federation_.organizations,
                                std::bind_front(LoadMemberFile, config_.federation_file.parent_path()));
    return federation;
  }

  // The steps of StartServices that depend on the policy and on this machine's files.
  void CheckPolicy(const PolicyDocument& document) const {
    std::ignore = MakeTransportOptions(config_, MakeFederation(document));
  }

  void RequestRestart() {
    const std::scoped_lock lock(mutex_);
    is_restart_requested_ = true;
    restart_requested_.notify_all();
  }

  void RequestPolicy(const PolicyDocument& document) {
    const std::scoped_lock lock(mutex_);
    policy_ = document;
    is_restart_requested_ = true;
    restart_requested_.notify_all();
  }

  void RequestReplacement(const PartyReplacement& replacement) {
    const std::scoped_lock lock(mutex_);
    if (std::exchange(replacement_, replacement) == replacement) return;
    is_restart_requested_ = true;
    restart_requested_.notify_all();
  }

  void RequestSuccession(const Succession& succession) {
    const std::scoped_lock lock(mutex_);
    if (succession_) return;
    succession_ = succession;
    is_restart_requested_ = true;
    restart_requested_.notify_all();
  }

  void StartServices() {
    std::unique_lock lock(mutex_);
    is_restart_requested_ = false;
    const std::optional<PolicyDocument> document = policy_;
    Federation federation = MakeFederation(document);
    const std::optional<Succession> succession = succession_;
    if (succession) {
      replacement_ = succession->GetReplacement();
      const std::string& name = succession->successor.name;
      if (!federation.organizations.contains(name)) {
        federation.organizations[name] = MergeOrganizations(
            LoadMemberFile(config_.federation_file.parent_path(), name), succession->successor);
      }
    }
    // If the successor joined by a vote, a coordinator first takes the policy that lists it from its log.
    if (replacement_ &&
        (config_.role != Role::kCoordinator || federation.organizations.contains(replacement_->successor)))
      federation.replacement = replacement_;
    lock.unlock();
    if (succession) StoreSuccession(*succession, config_.state_directory);
    if (federation.replacement) {
      StoreReplacement(*federation.replacement, config_.state_directory);
      federation.computing_parties = federation.replacement->ApplyTo(federation.computing_parties);
      spdlog::info("event=party_replaced party={} successor={}", federation.replacement->replaced_party,
                   federation.replacement->successor);
    }
    std::optional<WithdrawnKeyStore> withdrawn_keys;
    if (options_.mirror != nullptr)
      withdrawn_keys.emplace(config_.state_directory, *options_.file_system).ApplyKeys(federation);
    TransportOptions transport_options = MakeTransportOptions(config_, federation);
    transport_options.tap = options_.tap;
    transport_options.has_replaced_party = federation.replacement.has_value();
    transport_options.has_lease = options_.has_lease;
    if (options_.mirror != nullptr) transport_options.ledger_file_system = options_.file_system;
    const PolicySource source{MakePolicyDocument(file_federation_),
                              file_,
                              previous_file_hash_,
                              std::bind_front(&RestartableNode::RequestPolicy, this),
                              std::bind_front(&RestartableNode::RequestReplacement, this),
                              std::bind_front(&RestartableNode::RequestSuccession, this),
                              [this](const PolicyDocument& next) { CheckPolicy(next); },
                              std::bind_front(&RestartableNode::RequestRestart, this),
                              [this](const std::string& name, const Organization& keys) {
                                if (options_.mirror != nullptr)
                                  options_.mirror->AddEnforcedKeys("former_member_keys", name, keys);
                              }};
    try {
      policies_.SetCurrentPolicy(source.file_policy, document);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=policy_not_stored cause={:?}", error.what());  // the next start learns it again
    }
    const auto start = config_.role == Role::kCoordinator ? StartCoordinator : StartWorker;
    services_ = start(config_, federation, std::move(transport_options), options_, source);
    // Only now, since an invalid retired CA would fail every later start.
    if (withdrawn_keys) {
      for (const auto& [name, keys] : federation.organizations)
        options_.mirror->AddEnforcedKeys("withdrawn_keys", name, keys);
      withdrawn_keys->StoreKeys(federation);
    }
    spdlog::info("event=node_started role={} address={} version={} policy_hash={}", GetRoleName(config_.role),
                 config_.listen_address, TERCET_VERSION, federation.policy_hash);
  }

  void ServeRestarts(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (restart_requested_.wait(lock, stop_token, [this] { return is_restart_requested_; }) &&
           !stop_token.stop_requested()) {
      lock.unlock();
      services_.reset();
      int failure_count = 0;
      do {
        try {
          StartServices();
        } catch (const std::exception& error) {
          spdlog::error("event=restart_failed cause={:?}", error.what());
          if (++failure_count >= kReportedRestartFailureCount && options_.report_restart_failure)
            options_.report_restart_failure();
        }
      } while (!services_ && SleepFor(kRestartRetryInterval, stop_token));
      lock.lock();
    }
  }

  const NodeConfig config_;
  const NodeOptions options_;
  const Federation file_federation_;
  const DirectoryLock state_lock_;
  const std::shared_ptr<PolicyFile> file_;
  PolicyStore policies_;
  const std::string previous_file_hash_;
  std::mutex mutex_;
  std::condition_variable_any restart_requested_;
  bool is_restart_requested_ = false;
  std::optional<PolicyDocument> policy_;  // instead of the file's
  std::optional<PartyReplacement> replacement_;
  std::optional<Succession> succession_;  // only at a coordinator that learned of it as a former member
  std::unique_ptr<Node> services_;
  std::jthread restart_thread_;
};

std::unique_ptr<Node> StartRestartableNode(const NodeConfig& config, const NodeOptions& options) {
  return std::make_unique<RestartableNode>(config, options);
}

}  // namespace

std::unique_ptr<Node> StartNode(const NodeConfig& config, const NodeOptions& options) {
  return config.voter_addresses.empty() ? StartRestartableNode(config, options)
                                        : StartVotingNode(config, options, StartRestartableNode);
}

}  // namespace tercet
