// Creation of an organization's certificate authority, and of the identities that it issues.
#pragma once

#include <string>

#include "net/identity.h"

namespace tercet {

// A new key and its self-signed CA certificate.
Credentials CreateCertificateAuthority(const std::string& organization);

// A new key and its certificate, for a member of the organization of `authority`.
// `host`, unless empty, becomes the subject's alternative name, which PostgreSQL clients verify.
// Throws UserError if `authority` is malformed or `name` is empty or longer than 64 bytes.
Credentials IssueCredentials(const Credentials& authority, Role role, const std::string& name,
                             const std::string& host = "");

// A PKCS #10 request for an external CA, and its new key, as PEM text.
struct CertificateRequest {
  std::string text;
  std::string private_key;
};
// The request has the subject and the extensions of IssueCredentials.
CertificateRequest CreateCertificateRequest(const Peer& peer, const std::string& host);

// Throws UserError unless `credentials` identify `peer`, and TLS now accepts them from a peer in that role
// under the first certificate of `ca_certificates`.
void CheckIssuedCredentials(const Credentials& credentials, const Peer& peer,
                            const std::string& ca_certificates);

// Throws UserError unless a PEM certificate has the alternative name of `request`, which is the text of a
// CertificateRequest.
void CheckRequestedHost(const std::string& certificate, const std::string& request);

// Whether CreateCertificateAuthority created a PEM certificate. Its subject then names its organization.
bool IsGeneratedAuthority(const std::string& certificate);

// The first certificate of PEM text, without any other content. Throws UserError if it is malformed.
std::string ExtractFirstCertificate(const std::string& certificates);

// A new ECDSA P-256 key and its self-signed certificate for `host`. Browsers reject Ed25519, so no
// organization's CA can issue it.
Credentials CreateBrowserCredentials(const std::string& host);

// Whether the self-signature is valid, and the key pair is consistent and is the certificate's. Throws
// UserError if either is malformed.
bool AreBrowserCredentialsIntact(const Credentials& credentials);

// Whether a PEM certificate may sign certificates. Throws UserError if it is malformed.
bool IsCaCertificate(const std::string& certificate);

// The SHA-256 of a PEM certificate in hexadecimal, as browsers show it. Throws UserError if it is malformed.
std::string ComputeCertificateFingerprint(const std::string& certificate);
// Likewise of its public key, as a DER SubjectPublicKeyInfo.
std::string ComputePublicKeyFingerprint(const std::string& certificate);
// The same for the public key of a PEM private key.
std::string ComputeKeyPairFingerprint(const std::string& private_key);

}  // namespace tercet
