#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/congestion_control.h"
#include "net/openssl.h"
#include "net/transport.h"

namespace tercet {
namespace {

constexpr size_t kMinIoThreadCount = 2;
constexpr size_t kMaxIoThreadCount = 8;
constexpr const char* kOtherOrganizations = "*";  // as a key of NodeConfig::proxies

TransportOptions LoadOptions(const CredentialFiles& files, const std::string& organization,
                             const std::string& coordinator_address, const Federation& federation) {
  TransportOptions options{.identity = Identity(LoadCredentials(files)),
                           .trust_store = TrustStore(federation)};
  const Peer peer = options.trust_store.VerifyCertificate(
      EncodeDerCertificate(*ParsePemCertificate(options.identity.GetCredentials().certificate)));
  if (peer.organization != organization) {
    throw UserError(fmt::format("{} identifies {}, but the configuration names the organization {}",
                                files.certificate.string(), DescribePeer(peer), organization));
  }
  for (const auto& [name, member] : federation.organizations) {
    if (name != organization && !member.gateway_address.empty() && member.gateway_address != kNoGateway)
      options.gateways[name] = member.gateway_address;
    if (member.standby_address.empty()) continue;
    options.standby_addresses[{name, member.coordinator_address}] = member.standby_address;
    if (name == organization) options.standby_addresses[{name, coordinator_address}] = member.standby_address;
  }
  return options;
}

std::string ChooseCongestionControl(const NodeConfig& config) {
  const std::string& name = config.tcp_congestion_control;
  if (name.empty())
    return IsCongestionControlAllowed(kDefaultCongestionControl) ? kDefaultCongestionControl : "";
  if (!IsCongestionControlAllowed(name))
    throw UserError(fmt::format(
        "tcp_congestion_control: net.ipv4.tcp_allowed_congestion_control does not list \"{}\"", name));
  return name;
}

}  // namespace

TransportOptions MakeTransportOptions(const NodeConfig& config, const Federation& federation) {
  TransportOptions options =
      LoadOptions(config.credentials, config.organization, config.coordinator_address, federation);
  if (const Peer expected{config.organization, config.role, config.name};
      options.identity.GetPeer() != expected) {
    throw UserError(fmt::format("{} identifies {}, but the configuration is for {}",
                                config.credentials.certificate.string(),
                                DescribePeer(options.identity.GetPeer()), DescribePeer(expected)));
  }
  for (const auto& [organization, proxy] : config.proxies) {
    // It may have left, or have joined by a change of the policy that this node has yet to read.
    if (organization != kOtherOrganizations && !federation.organizations.contains(organization))
      spdlog::warn("event=proxy_unused cause=\"proxies.{}: the policy has no such organization\"",
                   organization);
  }
  options.listen_address = config.listen_address;
  options.proxies = config.proxies;
  if (const auto proxy = config.proxies.find(kOtherOrganizations); proxy != config.proxies.end()) {
    for (const auto& [name, member] : federation.organizations) {
      if (name != config.organization) options.proxies.emplace(name, proxy->second);
    }
  }
  options.tcp_congestion_control = ChooseCongestionControl(config);
  if (config.role == Role::kWorker) {
    options.thread_count = std::clamp(config.thread_count / 2, kMinIoThreadCount, kMaxIoThreadCount);
  }
  options.ledger_file = config.state_directory / "egress.ledger";
  return options;
}

TransportOptions MakeTransportOptions(const ClientConfig& config, const Federation& federation) {
  return LoadOptions(config.credentials, config.organization, config.coordinator_address, federation);
}

}  // namespace tercet
