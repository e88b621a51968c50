// A list of byte strings in one buffer: each is preceded by its length, as 8 little-endian bytes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "mpc/share_message.h"
#include "net/payload.h"

namespace tercet {

void AppendToByteList(std::string_view element, std::string& list);
// The elements share the storage of `list`. Throws EnvironmentError if it is malformed.
std::vector<Payload> SplitByteList(const Payload& list);

inline std::string_view GetBytes(const ShareMessage& message) {
  return {reinterpret_cast<const char*>(message.bytes.data()), message.bytes.size()};
}

inline ShareMessage CopyToShareMessage(const Payload& payload) {
  const std::span<const uint8_t> bytes = payload.GetValues<uint8_t>();
  return {{bytes.begin(), bytes.end()}};
}

}  // namespace tercet
