#include "server/node/node.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/files.h"
#include "common/threads.h"
#include "server/node/coordinator.h"
#include "server/node/worker.h"
#include "server/storage/policy_store.h"

namespace tercet {
namespace {

constexpr std::chrono::seconds kRestartRetryInterval{1};

// Every service holds its policy as a constant. A change restarts them, which is as safe as a crash.
class RestartableNode : public Node {
 public:
  RestartableNode(const NodeConfig& config, NodeOptions options)
      : config_(config),
        options_(std::move(options)),
        file_federation_(LoadFederation(config.federation_file)),
        policies_(config.state_directory) {
    GetSystemFileSystem().CreateDirectories(config.state_directory);
    std::filesystem::permissions(config.state_directory, std::filesystem::perms::owner_all);
    StartServices(policies_.FindCurrentPolicy(file_federation_.policy_hash));
    restart_thread_ = std::jthread([this](const std::stop_token& stop_token) { ServeRestarts(stop_token); });
  }

 private:
  // The operator's own addresses, CAs and revocations take precedence over those of `document`.
  Federation MakeFederation(const std::optional<PolicyDocument>& document) const {
    if (!document || document->policy_hash == file_federation_.policy_hash) return file_federation_;
    Federation federation = ParsePolicyDocument(*document);
    for (auto& [name, organization] : federation.organizations) {
      if (file_federation_.organizations.contains(name))
        organization = file_federation_.organizations.at(name);
    }
    return federation;
  }

  void StartServices(const std::optional<PolicyDocument>& document) {
    const Federation federation = MakeFederation(document);
    NodeConfig config = config_;
    for (const auto& [name, organization] : file_federation_.organizations) {
      if (!federation.organizations.contains(name)) config.proxies.erase(name);
    }
    TransportOptions transport_options = MakeTransportOptions(config, federation);
    transport_options.tap = options_.tap;
    try {
      policies_.SetCurrentPolicy(file_federation_.policy_hash, federation);
    } catch (const EnvironmentError& error) {
      spdlog::warn("event=policy_not_stored cause={:?}", error.what());  // the next start learns it again
    }
    const PolicySource source{file_federation_.policy_hash, [this](const PolicyDocument& next) {
                                const std::scoped_lock lock(mutex_);
                                next_policy_ = next;
                                restart_requested_.notify_all();
                              }};
    const auto start = config.role == Role::kCoordinator ? StartCoordinator : StartWorker;
    services_ = start(config, federation, std::move(transport_options), options_, source);
    spdlog::info("event=node_started role={} address={} version={} policy_hash={}", GetRoleName(config.role),
                 config.listen_address, TERCET_VERSION, federation.policy_hash);
  }

  void ServeRestarts(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (restart_requested_.wait(lock, stop_token, [this] { return next_policy_.has_value(); }) &&
           !stop_token.stop_requested()) {
      lock.unlock();
      services_.reset();
      lock.lock();
      const std::optional<PolicyDocument> document = std::exchange(next_policy_, std::nullopt);
      lock.unlock();
      do {
        try {
          StartServices(document);
        } catch (const std::exception& error) {
          spdlog::error("event=restart_failed cause={:?}", error.what());
        }
      } while (!services_ && SleepFor(kRestartRetryInterval, stop_token));
      lock.lock();
    }
  }

  const NodeConfig config_;
  const NodeOptions options_;
  const Federation file_federation_;
  PolicyStore policies_;
  std::mutex mutex_;
  std::condition_variable_any restart_requested_;
  std::optional<PolicyDocument> next_policy_;
  std::unique_ptr<Node> services_;
  std::jthread restart_thread_;
};

}  // namespace

std::unique_ptr<Node> StartNode(const NodeConfig& config, const NodeOptions& options) {
  return std::make_unique<RestartableNode>(config, options);
}

}  // namespace tercet
