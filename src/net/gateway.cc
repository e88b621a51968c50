#include "net/gateway.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "net/address.h"

namespace tercet {

std::string ComputeServerName(std::string_view node_address) {
  constexpr size_t kDigitCount = 16;
  return ComputeSha256Hex(FormatAddress(ParseAddress(node_address))).substr(0, kDigitCount) +
         ".tercet.invalid";
}

std::string FormatGatewayConfig(std::string_view listen_address, std::string_view routes_file_name) {
  return fmt::format(R"(# In this directory: traefik --configFile=traefik.toml
[global]
checkNewVersion = false
sendAnonymousUsage = false

[entryPoints.tercet]
address = "{}"

[providers.file]
filename = "{}"
)",
                     listen_address, routes_file_name);
}

std::string FormatGatewayRoutes(const std::map<std::string, std::string>& node_addresses) {
  std::string text = "# `tercet init` rewrites this file.\n";
  for (const auto& [name, address] : node_addresses) {
    text += fmt::format(R"toml(
[tcp.routers.{0}]
rule = "HostSNI(`{1}`)"
service = "{0}"
tls = {{ passthrough = true }}

[[tcp.services.{0}.loadBalancer.servers]]
address = "{2}"
)toml",
                        name, ComputeServerName(address), FormatAddress(ParseAddress(address)));
  }
  return text;
}

}  // namespace tercet
