#include "server/node.h"

#include <spdlog/spdlog.h>

#include "common/files.h"
#include "server/coordinator/coordinator.h"
#include "server/worker/worker.h"

namespace tercet {

std::unique_ptr<Node> StartNode(const NodeConfig& config, const NodeOptions& options) {
  const Federation federation = LoadFederation(config.federation_file);
  GetSystemFileSystem().CreateDirectories(config.state_directory);
  std::filesystem::permissions(config.state_directory, std::filesystem::perms::owner_all);
  TransportOptions transport_options = MakeTransportOptions(config, federation);
  transport_options.tap = options.tap;
  const auto start = config.role == Role::kCoordinator ? StartCoordinator : StartWorker;
  std::unique_ptr<Node> node = start(config, federation, std::move(transport_options), options);
  spdlog::info("event=node_started role={} address={} version={} policy_hash={}", GetRoleName(config.role),
               config.listen_address, TERCET_VERSION, federation.policy_hash);
  return node;
}

}  // namespace tercet
