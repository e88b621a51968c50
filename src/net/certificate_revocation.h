// Decides whether an organization's `revoked_certificates` cover a certificate.
#pragma once

#include <set>
#include <string>

#include "net/openssl.h"

namespace tercet {

// Whether `fingerprints` has the SHA-256 of the certificate's public key, or of the certificate with any
// signature that can be derived from its own without the key of `issuer`. Requires that this one is valid.
bool IsRevoked(const X509& certificate, const X509& issuer, const std::set<std::string>& fingerprints);

}  // namespace tercet
