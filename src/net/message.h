// The unit of communication between nodes.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "net/identity.h"
#include "net/payload.h"

namespace tercet {

// Larger messages are refused by the sender, and close the connection at the receiver.
inline constexpr size_t kMaxHeaderBytes = size_t{16} << 20;
inline constexpr size_t kMaxPayloadBytes = size_t{1} << 30;

struct Message {
  // Sent as MessagePack, so strings may hold any bytes. Assign with `=`: braces around a json make an array.
  nlohmann::json header;
  Payload payload;
  // For the sender's egress gate and ledger; not transmitted. Required for the classes that need an
  // EgressRule. Optional for kControl, whose default label is the type's name.
  std::string batch_id;
  std::string label;
};

// A message with its authenticated sender.
struct Request {
  Peer peer;
  nlohmann::json header;
  Payload payload;
};

// A node to dial. The connection fails unless a node of `organization` answers.
struct Endpoint {
  std::string organization;
  std::string address;  // "host:port"

  auto operator<=>(const Endpoint&) const = default;
};

}  // namespace tercet
