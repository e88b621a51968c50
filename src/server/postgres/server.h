// A coordinator's listener for PostgreSQL clients (docs/clients.md). It serves only the organization's own
// users, over TLS, and sends nothing to other organizations.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "net/identity.h"
#include "server/api/user_services.h"

namespace tercet::postgres {

inline constexpr size_t kMaxSessionCount = 100;
// Connections that have not authenticated yet. Another one displaces the oldest.
inline constexpr size_t kMaxStartupCount = 64;
inline constexpr std::chrono::seconds kAuthenticationTimeout{10};

// Each connection has a thread. The destructor closes the connections, and waits for their calls of
// `services`.
class Server {
 public:
  // Throws EnvironmentError if it cannot listen on `address`. While `has_lease` returns false, a connection
  // closes instead of sending, as in TransportOptions.
  Server(const std::string& address, const Identity& identity, const TrustStore& trust_store,
         UserServices services, std::function<bool()> has_lease = {});
  ~Server();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tercet::postgres
