#include "server/encryption/encryption_heartbeats.h"

#include <spdlog/spdlog.h>

#include "common/encryption/state_encryption.h"
#include "common/threads.h"
#include "net/transport.h"
#include "runtime/protocol.h"

namespace tercet {
namespace {

constexpr std::chrono::milliseconds kHeartbeatInterval{500};
constexpr std::chrono::seconds kHeartbeatTimeout{10};

// Without a listener or a ledger file, since the state directory is not ready, and nothing leaves the
// organization.
TransportOptions MakeHeartbeatOptions(const NodeConfig& config) {
  TransportOptions options = MakeTransportOptions(config, LoadFederation(config.federation_file));
  options.listen_address.clear();
  options.ledger_file.clear();
  return options;
}

void SendHeartbeats(const std::stop_token& stop_token, const NodeConfig& config) {
  std::optional<Transport> transport;
  while (SleepFor(kHeartbeatInterval, stop_token)) {
    if (!GetStateEncryption()) continue;  // a worker that cannot get its key is absent
    try {
      if (!transport) transport.emplace(MakeHeartbeatOptions(config));
      transport->Call({config.organization, config.coordinator_address}, kReportEncryption, {},
                      {kHeartbeatTimeout, stop_token});
    } catch (const std::exception& error) {
      spdlog::debug("event=encryption_heartbeat_failed cause={:?}", error.what());
    }
  }
}

}  // namespace

std::jthread StartEncryptionHeartbeats(const NodeConfig& config) {
  if (config.role != Role::kWorker) return {};
  return std::jthread(SendHeartbeats, config);
}

}  // namespace tercet
