// Network addresses as configuration files spell them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tercet {

struct Address {
  std::string host;  // a name, or an IP address without brackets
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6]:port". Throws UserError.
Address ParseAddress(std::string_view text);
std::string FormatAddress(const Address& address);

}  // namespace tercet
