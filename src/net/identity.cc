#include "net/identity.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <array>
#include <chrono>
#include <ctime>
#include <mutex>

#include "common/crypto.h"
#include "common/error.h"
#include "common/files.h"
#include "net/certificate_authority.h"
#include "net/certificate_revocation.h"
#include "net/openssl.h"

namespace tercet {
namespace {

namespace fs = std::filesystem;
using DigestContextPtr = OpenSslPtr<EVP_MD_CTX, EVP_MD_CTX_free>;

constexpr std::array<std::string_view, 5> kRoleNames = {"coordinator", "worker", "owner", "analyst",
                                                        "loader"};
constexpr size_t kSignatureBytes = 64;

// The same key signs TLS handshakes, whose signed content starts with 64 spaces (RFC 8446, section 4.4.3).
std::string PrependSignatureContext(std::string_view bytes) {
  return fmt::format("tercet signature 1\n{}", bytes);
}

Peer ReadSubject(const X509& certificate) {
  return {.organization = GetSubjectAttribute(certificate, NID_organizationName),
          .role = ParseRole(GetSubjectAttribute(certificate, NID_organizationalUnitName)),
          .name = GetSubjectAttribute(certificate, NID_commonName)};
}

int64_t ReadExpiry(const X509& certificate) {
  std::tm expiry{};
  if (ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) != 1)
    throw UserError("the certificate's expiry time is malformed");
  return timegm(&expiry);
}

std::map<std::string, std::string> CollectCaCertificates(const Federation& federation) {
  std::map<std::string, std::string> certificates;
  for (const auto& [name, organization] : federation.organizations)
    certificates[name] = organization.ca_certificate;
  return certificates;
}

// Every signature carries its certificate, so the process remembers the pairs that it has verified.
bool IsIssuedBy(X509& certificate, std::string_view der_certificate, const std::string& ca_pem) {
  constexpr size_t kMaxCachedCount = 4096;
  static std::mutex mutex;
  static std::set<std::string> verified_pairs;
  std::string pair_hash = ComputeSha256(der_certificate) + ComputeSha256(ca_pem);
  if (const std::scoped_lock lock(mutex); verified_pairs.contains(pair_hash)) return true;
  if (X509_verify(&certificate, X509_get0_pubkey(ParsePemCertificate(ca_pem).get())) != 1) return false;
  const std::scoped_lock lock(mutex);
  if (verified_pairs.size() >= kMaxCachedCount) verified_pairs.clear();
  verified_pairs.insert(std::move(pair_hash));
  return true;
}

}  // namespace

std::string_view GetRoleName(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Role ParseRole(std::string_view name) {
  for (size_t index = 0; index < kRoleNames.size(); ++index) {
    if (kRoleNames[index] == name) return static_cast<Role>(index);
  }
  throw UserError(
      fmt::format("unknown role '{}'; expected coordinator, worker, owner, analyst or loader", name));
}

std::string DescribePeer(const Peer& peer) {
  return fmt::format("{} {} of {}", GetRoleName(peer.role), peer.name, peer.organization);
}

Credentials LoadCredentials(const CredentialFiles& files) {
  Credentials credentials;
  try {
    credentials = {.certificate = ReadFile(files.certificate), .private_key = ReadFile(files.private_key)};
  } catch (const EnvironmentError& error) {
    throw UserError(error.what());
  }
  if ((fs::status(files.private_key).permissions() & (fs::perms::group_all | fs::perms::others_all)) !=
      fs::perms::none) {
    throw UserError(fmt::format("the private key {0} is accessible to other users; run: chmod 600 {0}",
                                files.private_key.string()));
  }
  return credentials;
}

void SaveCredentials(const Credentials& credentials, const CredentialFiles& files) {
  WriteFileAtomically(files.private_key, credentials.private_key, GetSystemFileSystem(),
                      WriteMode::kTruncateOwnerOnly);
  WriteFileAtomically(files.certificate, credentials.certificate);
}

std::string GetCertificateOrganization(const std::string& certificate) {
  return GetSubjectAttribute(*ParsePemCertificate(certificate), NID_organizationName);
}

int64_t GetCertificateExpiry(const std::string& certificate) {
  return ReadExpiry(*ParsePemCertificate(certificate));
}

bool IsRenewalDue(const std::string& certificate) {
  constexpr std::chrono::seconds kRenewalPeriod = std::chrono::days(90);
  return GetCertificateExpiry(certificate) - std::time(nullptr) < kRenewalPeriod.count();
}

Identity::Identity(Credentials credentials) : credentials_(std::move(credentials)) {
  const CertificatePtr certificate = ParsePemCertificate(credentials_.certificate);
  peer_ = ReadSubject(*certificate);
  if (EVP_PKEY_is_a(X509_get0_pubkey(certificate.get()), "ED25519") != 1)
    throw UserError(fmt::format("the certificate of {} has no Ed25519 key", DescribePeer(peer_)));
  if (X509_check_private_key(certificate.get(), ParsePemPrivateKey(credentials_.private_key).get()) != 1) {
    throw UserError(fmt::format("the private key does not match the certificate of {}: {}",
                                DescribePeer(peer_), TakeOpenSslError()));
  }
}

std::string Identity::Sign(std::string_view bytes) const {
  const KeyPtr key = ParsePemPrivateKey(credentials_.private_key);
  const std::string content = PrependSignatureContext(bytes);
  std::string signature(kSignatureBytes, '\0');
  size_t signature_size = signature.size();
  const DigestContextPtr context(EVP_MD_CTX_new());
  CheckOpenSsl(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()), "EVP_DigestSignInit");
  CheckOpenSsl(EVP_DigestSign(context.get(), reinterpret_cast<unsigned char*>(signature.data()),
                              &signature_size, GetUnsignedData(content), content.size()),
               "EVP_DigestSign");
  return EncodeHex(signature + EncodeDerCertificate(*ParsePemCertificate(credentials_.certificate)));
}

TrustStore::TrustStore(std::map<std::string, std::string> ca_certificates)
    : ca_certificates_(std::move(ca_certificates)) {
  std::map<std::string, std::string> organizations_by_ca;
  for (const auto& [organization, pem] : ca_certificates_) {
    try {
      if (pem.empty())
        throw UserError(fmt::format(
            "missing; save the member file that {0} sent as members/{0}.toml beside the federation file",
            organization));
      if (IsGeneratedAuthority(pem)) {
        const std::string subject = GetCertificateOrganization(pem);
        if (subject != organization) throw UserError(fmt::format("it is the certificate of '{}'", subject));
      }
      const auto [entry, is_new] =
          organizations_by_ca.emplace(ComputePublicKeyFingerprint(pem), organization);
      if (!is_new) {
        throw UserError(
            fmt::format("it is also the CA of '{}', and could certify nodes of both", entry->second));
      }
    } catch (const UserError& error) {
      throw UserError(
          fmt::format("CA certificate of '{}' in the federation file: {}", organization, error.what()));
    }
  }
}

TrustStore::TrustStore(const Federation& federation) : TrustStore(CollectCaCertificates(federation)) {
  for (const auto& [name, organization] : federation.organizations)
    revoked_certificates_[name] = organization.revoked_certificates;
}

Peer TrustStore::VerifyCertificate(std::string_view der_certificate) const {
  const CertificatePtr certificate = ParseDerCertificate(der_certificate);
  Peer peer = ReadSubject(*certificate);
  const auto authority = ca_certificates_.find(peer.organization);
  if (authority == ca_certificates_.end()) {
    throw UserError(fmt::format("the organization '{}' is not in the federation file", peer.organization));
  }
  if (!IsIssuedBy(*certificate, der_certificate, authority->second)) {
    ERR_clear_error();
    throw UserError(
        fmt::format("the certificate of {} was not issued by the CA that the federation file pins for {}",
                    DescribePeer(peer), peer.organization));
  }
  const auto revoked = revoked_certificates_.find(peer.organization);
  if (revoked != revoked_certificates_.end() && !revoked->second.empty() &&
      IsRevoked(*certificate, *ParsePemCertificate(authority->second), revoked->second)) {
    throw UserError(fmt::format("the certificate of {} has been revoked", DescribePeer(peer)));
  }
  return peer;
}

Peer TrustStore::VerifySignature(std::string_view bytes, std::string_view signature) const {
  ReadSigner(bytes, signature);
  return VerifyCertificate(DecodeHex(signature).substr(kSignatureBytes));
}

Signer ReadSigner(std::string_view bytes, std::string_view signature) {
  const std::string decoded = DecodeHex(signature);
  if (decoded.size() <= kSignatureBytes) throw UserError("the signature is truncated");
  const std::string_view der_certificate = std::string_view(decoded).substr(kSignatureBytes);
  const CertificatePtr certificate = ParseDerCertificate(der_certificate);
  Signer signer{ReadSubject(*certificate)};
  const std::string content = PrependSignatureContext(bytes);
  const DigestContextPtr context(EVP_MD_CTX_new());
  if (EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(certificate.get())) !=
          1 ||
      EVP_DigestVerify(context.get(), GetUnsignedData(decoded), kSignatureBytes, GetUnsignedData(content),
                       content.size()) != 1) {
    ERR_clear_error();
    throw UserError(
        fmt::format("the signature of {} does not match the signed content", DescribePeer(signer.peer)));
  }
  signer.certificate_expiry = ReadExpiry(*certificate);
  return signer;
}

}  // namespace tercet
