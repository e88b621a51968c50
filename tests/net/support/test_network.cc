#include "tests/net/support/test_network.h"

#include "net/certificate_authority.h"

namespace tercet {

TestNetwork::TestNetwork(const std::vector<std::string>& organizations) {
  for (const std::string& organization : organizations) {
    authorities_[organization] = CreateCertificateAuthority(organization);
  }
}

Identity TestNetwork::IssueIdentity(const std::string& organization, Role role,
                                    const std::string& name) const {
  return Identity(IssueCredentials(authorities_.at(organization), role, name));
}

TrustStore TestNetwork::GetTrustStore() const {
  std::map<std::string, std::string> certificates;
  for (const auto& [organization, authority] : authorities_)
    certificates[organization] = authority.certificate;
  return TrustStore(std::move(certificates));
}

TransportOptions TestNetwork::MakeOptions(const std::string& organization, Role role,
                                          const std::string& name) const {
  return {.identity = IssueIdentity(organization, role, name),
          .trust_store = GetTrustStore(),
          .listen_address = IsNodeRole(role) ? "127.0.0.1:0" : ""};
}

std::unique_ptr<Transport> TestNetwork::MakeTransport(const std::string& organization, Role role,
                                                      const std::string& name) const {
  return std::make_unique<Transport>(MakeOptions(organization, role, name));
}

Endpoint GetEndpoint(const Transport& transport) {
  return {transport.GetIdentity().GetPeer().organization, transport.GetListenAddress()};
}

}  // namespace tercet
