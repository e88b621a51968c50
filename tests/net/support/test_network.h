// In-memory certificate authorities, and transports on loopback that trust them.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/transport.h"

namespace tercet {

class TestNetwork {
 public:
  explicit TestNetwork(const std::vector<std::string>& organizations);

  Identity IssueIdentity(const std::string& organization, Role role, const std::string& name) const;
  TrustStore GetTrustStore() const;

  // A node listens on a free port of 127.0.0.1; a user does not listen.
  TransportOptions MakeOptions(const std::string& organization, Role role, const std::string& name) const;
  // Call StartServing on a node's transport after registering its handlers.
  std::unique_ptr<Transport> MakeTransport(const std::string& organization, Role role,
                                           const std::string& name) const;

 private:
  std::map<std::string, Credentials> authorities_;
};

Endpoint GetEndpoint(const Transport& transport);

}  // namespace tercet
