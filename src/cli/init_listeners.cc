#include "cli/init_listeners.h"

#include <fmt/format.h>

#include "cli/organization_directory.h"
#include "common/error.h"
#include "net/address.h"

namespace tercet {
namespace {

// From the node's own port, so that nodes on one machine get distinct ports.
constexpr uint16_t kPostgresPortOffset = 1000;
constexpr uint16_t kWebPortOffset = 2000;
constexpr uint16_t kMetricsPortOffset = 3000;
constexpr uint16_t kVoterPortOffset = 4000;

struct Listener {
  std::string description;
  std::string machine;
  Address address;
};

bool IsLoopback(const std::string& host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.");
}

std::string GetMachine(const std::string& advertised_address) {
  const std::string host = ParseAddress(advertised_address).host;
  return IsLoopback(host) ? "localhost" : host;
}

bool AreConflicting(const Listener& left, const Listener& right) {
  const auto is_wildcard = [](const std::string& host) { return host == "0.0.0.0" || host == "::"; };
  const auto resolve_host = [](const std::string& host) { return host == "localhost" ? "127.0.0.1" : host; };
  return left.machine == right.machine && left.address.port == right.address.port && left.address.port != 0 &&
         (resolve_host(left.address.host) == resolve_host(right.address.host) ||
          is_wildcard(left.address.host) || is_wildcard(right.address.host));
}

// Empty if `port` is zero. Without `port`, the port is `offset` away from that of `base_address`.
std::string ChooseListenerAddress(const Address& base_address, uint16_t offset,
                                  std::optional<uint16_t> port = std::nullopt) {
  const uint16_t chosen_port = port.value_or(
      base_address.port <= UINT16_MAX - offset ? base_address.port + offset : base_address.port - offset);
  return chosen_port == 0 ? "" : FormatAddress({base_address.host, chosen_port});
}

size_t ChooseWitnessIndex(const InitOptions& options) {
  for (size_t index = 0; index < options.worker_addresses.size(); ++index) {
    const std::filesystem::path path = GetConfigPath(options.directory, GetWorkerName(index));
    if (options.witness_name.empty()
            ? std::filesystem::exists(path) && !LoadNodeConfig(path).voter_addresses.empty()
            : options.witness_name == GetWorkerName(index))
      return index;
  }
  if (options.witness_name.empty()) return 0;
  throw UserError(fmt::format("invalid --witness '{}': expected the name of a listed worker, such as {}",
                              options.witness_name, GetWorkerName(options.worker_addresses.size() - 1)));
}

std::vector<Listener> ListListeners(const InitOptions& options) {
  std::vector<Listener> listeners;
  const auto add_node = [&](Role role, const std::string& name, const std::string& address,
                            size_t voter_index) {
    const std::filesystem::path path = GetConfigPath(options.directory, name);
    NodeConfig config =
        std::filesystem::exists(path) ? LoadNodeConfig(path) : MakeNodeConfig(options, role, name, address);
    if (config.voter_addresses.empty()) config.voter_addresses = ListVoterAddresses(options, name);
    const auto add_listener = [&](std::string_view kind, const std::string& listen_address) {
      if (!listen_address.empty())
        listeners.push_back(
            {fmt::format("the {} of {}", kind, name), GetMachine(address), ParseAddress(listen_address)});
    };
    add_listener("address", config.listen_address);
    add_listener("PostgreSQL listener", config.postgres_listen_address);
    add_listener("web page", config.web_listen_address);
    add_listener("metrics listener", config.metrics_listen_address);
    if (voter_index < config.voter_addresses.size())
      add_listener("voter", ChooseListenAddress(config.voter_addresses[voter_index]));
  };
  add_node(Role::kCoordinator, std::string(kCoordinatorName), options.coordinator_address, 0);
  if (!options.standby_address.empty())
    add_node(Role::kCoordinator, std::string(kStandbyName), options.standby_address, 1);
  for (size_t index = 0; index < options.worker_addresses.size(); ++index)
    add_node(Role::kWorker, GetWorkerName(index), options.worker_addresses[index], 2);
  if (HasGateway(options))
    listeners.push_back({"the gateway", GetMachine(options.gateway_address),
                         ParseAddress(ChooseListenAddress(options.gateway_address))});
  return listeners;
}

}  // namespace

bool HasGateway(const InitOptions& options) {
  return !options.gateway_address.empty() && options.gateway_address != kNoGateway;
}

std::string ChooseListenAddress(const std::string& advertised_address) {
  const auto [host, port] = ParseAddress(advertised_address);
  if (IsLoopback(host)) return advertised_address;
  return FormatAddress({host.find(':') == std::string::npos ? "0.0.0.0" : "::", port});
}

std::vector<std::string> ListVoterAddresses(const InitOptions& options, const std::string& name) {
  std::vector<std::string> addresses;
  if (options.standby_address.empty()) return addresses;
  const size_t witness_index = ChooseWitnessIndex(options);
  if (name != kCoordinatorName && name != kStandbyName && name != GetWorkerName(witness_index))
    return addresses;
  for (const std::string& address :
       {options.coordinator_address, options.standby_address, options.worker_addresses[witness_index]})
    addresses.push_back(ChooseListenerAddress(ParseAddress(address), kVoterPortOffset));
  return addresses;
}

NodeConfig MakeNodeConfig(const InitOptions& options, Role role, const std::string& name,
                          const std::string& address) {
  NodeConfig config{.role = role,
                    .name = name,
                    .listen_address = ChooseListenAddress(address),
                    .advertised_address = address,
                    .thread_count = 0,
                    .voter_addresses = ListVoterAddresses(options, name),
                    .is_standby = name == kStandbyName};
  const Address listen_address = ParseAddress(config.listen_address);
  if (options.metrics_host != "none") {
    config.metrics_listen_address =
        ChooseListenerAddress({options.metrics_host, listen_address.port}, kMetricsPortOffset);
  }
  if (role == Role::kCoordinator) {
    config.postgres_listen_address =
        ChooseListenerAddress(listen_address, kPostgresPortOffset, options.postgres_port);
    config.web_listen_address = ChooseListenerAddress(listen_address, kWebPortOffset, options.web_port);
  }
  return config;
}

void CheckListenerPorts(const InitOptions& options) {
  const std::vector<Listener> listeners = ListListeners(options);
  for (auto listener = listeners.begin(); listener != listeners.end(); ++listener) {
    for (auto other = listeners.begin(); other != listener; ++other) {
      if (!AreConflicting(*other, *listener)) continue;
      throw UserError(
          fmt::format("{} and {} would both use port {} on {}; choose other ports, since a node also listens "
                      "{}, {}, {} and "
                      "{} above its own",
                      other->description, listener->description, listener->address.port, listener->machine,
                      kPostgresPortOffset, kWebPortOffset, kMetricsPortOffset, kVoterPortOffset));
    }
  }
}

}  // namespace tercet
