// The messages that open a connection: TLS negotiation, cancellation and authentication.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "net/identity.h"
#include "server/postgres/messages.h"

namespace tercet::postgres {

struct TlsRequest {};
struct GssEncryptionRequest {};
struct CancelRequest {
  std::string key;  // the body of the session's BackendKeyData message
};
struct SessionRequest {
  uint16_t minor_version = 0;
  std::map<std::string, std::string> parameters;
  std::vector<std::string> protocol_options;  // none is supported
};
using StartupMessage = std::variant<TlsRequest, GssEncryptionRequest, CancelRequest, SessionRequest>;

inline constexpr size_t kCancelKeyBytes = 8;

// Throws PostgresError.
StartupMessage ParseStartupMessage(std::string_view body);

// Negotiates the protocol version, and identifies the client by its certificate or, if that is empty, by an
// access token as its password. Throws PostgresError unless it is the user of `organization` that `request`
// names.
Peer AuthenticateClient(MessageStream& stream, const SessionRequest& request,
                        const std::string& der_certificate, const TrustStore& trust_store,
                        const std::string& organization);

// Tells an authenticated client that its session has started.
void SendSessionStart(MessageStream& stream, const std::map<std::string, std::string>& reported_settings,
                      std::string_view cancel_key);

}  // namespace tercet::postgres
