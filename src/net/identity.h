// Who a node or user is, and how others verify it. Keys are Ed25519. Each organization has one certificate
// authority (CA), pinned in the federation file; a certificate's subject is O=organization, OU=role, CN=name.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <string_view>

#include "catalog/federation.h"

namespace tercet {

enum class Role {
  kCoordinator,
  kWorker,
  kOwner,    // a user who adds snapshots, approves queries, audits and operates the organization
  kAnalyst,  // a user who submits queries and fetches answers
  kLoader,   // a job that only adds and drops snapshots
};

inline bool IsNodeRole(Role role) { return role == Role::kCoordinator || role == Role::kWorker; }
std::string_view GetRoleName(Role role);
// Throws UserError for an unknown name.
Role ParseRole(std::string_view name);

// An authenticated node or user.
struct Peer {
  std::string organization;
  Role role = Role::kWorker;
  std::string name;

  bool operator==(const Peer&) const = default;
};

// "worker worker1 of bank2"
std::string DescribePeer(const Peer& peer);

// A certificate and its private key, as PEM text.
struct Credentials {
  std::string certificate;
  std::string private_key;
};

struct CredentialFiles {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// Throws UserError if a file is unreadable or the key file is accessible to other users.
Credentials LoadCredentials(const CredentialFiles& files);
// Writes the key with owner-only permissions.
void SaveCredentials(const Credentials& credentials, const CredentialFiles& files);

// The organization that a PEM certificate names, unverified. Throws UserError if it is malformed.
std::string GetCertificateOrganization(const std::string& certificate);

// The Unix time at which a PEM certificate expires. Throws UserError if it is malformed.
int64_t GetCertificateExpiry(const std::string& certificate);

// Whether it expires within 90 days, or has expired. `tercet doctor` then warns, and `tercet init` renews it.
bool IsRenewalDue(const std::string& certificate);

struct Signer {
  Peer peer;
  int64_t certificate_expiry = 0;  // Unix time
};
// Whom the certificate in `signature` names, whoever issued it. Throws UserError unless `signature` is the
// result of Identity::Sign(bytes).
Signer ReadSigner(std::string_view bytes, std::string_view signature);

// The credentials of a node or user. Immutable and thread-safe.
class Identity {
 public:
  // Throws UserError if the certificate is malformed or does not match the key.
  explicit Identity(Credentials credentials);

  const Peer& GetPeer() const { return peer_; }
  const Credentials& GetCredentials() const { return credentials_; }

  // A deterministic signature of `bytes`: about 1 KB of ASCII text that includes the certificate.
  std::string Sign(std::string_view bytes) const;

 private:
  Credentials credentials_;
  Peer peer_;
};

// The pinned CA of every organization. Immutable and thread-safe.
class TrustStore {
 public:
  // `ca_certificates` is PEM text by organization. Throws UserError if one is missing or malformed.
  explicit TrustStore(std::map<std::string, std::string> ca_certificates);
  explicit TrustStore(const Federation& federation);

  // The subject of a DER certificate. Throws UserError unless the CA of the subject's own organization
  // issued it and the federation has not revoked it. Ignores the validity period, which TLS checks:
  // signatures outlive certificates.
  Peer VerifyCertificate(std::string_view der_certificate) const;

  // The signer of `bytes`. Throws UserError unless `signature` is the result of Identity::Sign(bytes).
  Peer VerifySignature(std::string_view bytes, std::string_view signature) const;

  const std::map<std::string, std::string>& GetCaCertificates() const { return ca_certificates_; }

 private:
  std::map<std::string, std::string> ca_certificates_;
  std::map<std::string, std::set<std::string>> revoked_certificates_;  // fingerprints by organization
};

}  // namespace tercet
