// Certificates from an organization's own CA, whose key `tercet init` does not have (docs/gateway_and_ca.md).
// A new key waits in the organization's directory, while the node or user keeps its current credentials:
//
//   requests/NAME.key, requests/NAME.csr   the key and its certificate request
//   requests/NAME.crt                      the issued certificate, which the operator saves
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "net/identity.h"

namespace tercet {

// The content of `certificate_file`. Throws UserError unless its first certificate is that of a CA and, if
// `directory` has a ca.crt, the first one there.
std::string ReadExternalAuthority(const std::filesystem::path& certificate_file,
                                  const std::filesystem::path& directory);

// Writes a new key and its request, unless `peer` has a pending request. Returns the request's path.
std::filesystem::path WriteMissingRequest(const std::filesystem::path& directory, const Peer& peer,
                                          const std::string& host);
// The credentials of the request of `peer`, if its certificate has been saved. Throws UserError unless they
// pass CheckIssuedCredentials.
std::optional<Credentials> LoadRequestedCredentials(const std::filesystem::path& directory, const Peer& peer);
void RemoveRequest(const std::filesystem::path& directory, const std::string& name);

// Whether the certificate of a pending request has been saved.
bool HasSignedRequest(const std::filesystem::path& directory, const std::string& name);
// ComputeKeyPairFingerprint of a pending request's key.
std::optional<std::string> FindRequestedKeyFingerprint(const std::filesystem::path& directory,
                                                       const std::string& name);

}  // namespace tercet
