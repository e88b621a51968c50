// An organization's gateway: a TLS-passthrough proxy that selects a node by the server name (SNI) of a
// connection's handshake. It holds no key, and TLS still ends at the nodes (docs/gateway_and_ca.md).
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace tercet {

// The server name that selects the node at `node_address`. It is a hash, because a server name cannot hold
// a port or an IP address (RFC 6066, section 3).
std::string ComputeServerName(std::string_view node_address);

// Traefik's static configuration, which listens on `listen_address` and reads `routes_file_name`.
std::string FormatGatewayConfig(std::string_view listen_address, std::string_view routes_file_name);
// Traefik's dynamic configuration. `node_addresses` is by node name; no other address is reachable.
std::string FormatGatewayRoutes(const std::map<std::string, std::string>& node_addresses);

}  // namespace tercet
