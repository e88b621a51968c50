#include "net/address.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "common/error.h"

namespace tercet {
namespace {

bool IsHostCharacter(unsigned char character) {
  return std::isalnum(character) != 0 || std::string_view(".-_:%").find(character) != std::string_view::npos;
}

}  // namespace

Address ParseAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  Address address{.host = std::string(host)};
  if (colon != std::string_view::npos && !host.empty() && std::ranges::all_of(host, IsHostCharacter)) {
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
    if (error == std::errc() && end == text.end()) return address;
  }
  throw UserError(fmt::format("invalid address '{}'; expected HOST:PORT with a port up to 65535", text));
}

std::string FormatAddress(const Address& address) {
  return address.host.find(':') == std::string::npos ? fmt::format("{}:{}", address.host, address.port)
                                                     : fmt::format("[{}]:{}", address.host, address.port);
}

}  // namespace tercet
