#include "net/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "common/crypto.h"
#include "common/error.h"
#include "net/openssl.h"

namespace tercet {
namespace {

constexpr int kValidityDays = 3650;
constexpr int kAuthorityValidityDays = 3 * kValidityDays;  // outlasts two renewals of the certificates
constexpr int kClockSkewDays = 1;
constexpr std::string_view kAuthorityCommonName = "Tercet CA";

KeyPtr GenerateKey() {
  KeyPtr key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  CheckOpenSsl(key != nullptr, "EVP_PKEY_Q_keygen");
  return key;
}

CertificatePtr CreateUnsignedCertificate(EVP_PKEY& key, int validity_days = kValidityDays) {
  CertificatePtr certificate(X509_new());
  uint64_t serial_number = 0;
  FillRandomBytes(std::as_writable_bytes(std::span(&serial_number, 1)));
  CheckOpenSsl(certificate && X509_set_version(certificate.get(), X509_VERSION_3) &&
                   ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number) &&
                   X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -kClockSkewDays, 0, nullptr) &&
                   X509_time_adj_ex(X509_getm_notAfter(certificate.get()), validity_days, 0, nullptr) &&
                   X509_set_pubkey(certificate.get(), &key),
               "creating a certificate");
  return certificate;
}

void AddSubjectAttribute(X509& certificate, int nid, std::string_view value) {
  if (X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), nid, MBSTRING_UTF8,
                                 GetUnsignedData(value), static_cast<int>(value.size()), -1, 0) != 1) {
    throw UserError(fmt::format("'{}' is not a valid name in a certificate: {}", value, TakeOpenSslError()));
  }
}

void AddExtension(X509& certificate, int nid, const char* value, X509V3_CTX* context = nullptr) {
  const OpenSslPtr<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, context, nid, value));
  CheckOpenSsl(extension && X509_add_ext(&certificate, extension.get(), -1), "X509_add_ext");
}

void AddHostName(X509& certificate, const std::string& host) {
  const OpenSslPtr<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> ip_address(a2i_IPADDRESS(host.c_str()));
  AddExtension(certificate, NID_subject_alt_name, ((ip_address ? "IP:" : "DNS:") + host).c_str());
}

// Unsigned.
CertificatePtr CreateMemberCertificate(EVP_PKEY& key, const Peer& peer, const std::string& host) {
  CertificatePtr certificate = CreateUnsignedCertificate(key);
  AddSubjectAttribute(*certificate, NID_organizationName, peer.organization);
  AddSubjectAttribute(*certificate, NID_organizationalUnitName, GetRoleName(peer.role));
  AddSubjectAttribute(*certificate, NID_commonName, peer.name);
  AddExtension(*certificate, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(*certificate, NID_key_usage, "critical,digitalSignature");
  if (!host.empty()) AddHostName(*certificate, host);
  return certificate;
}

void VerifyForPurpose(X509& certificate, X509& issuer, int purpose) {
  const OpenSslPtr<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  const OpenSslPtr<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  CheckOpenSsl(store && context && X509_STORE_add_cert(store.get(), &issuer) &&
                   X509_STORE_set_flags(store.get(), X509_V_FLAG_PARTIAL_CHAIN) &&
                   X509_STORE_CTX_init(context.get(), store.get(), &certificate, nullptr) &&
                   X509_STORE_CTX_set_purpose(context.get(), purpose),
               "preparing the verification of a certificate");
  if (X509_verify_cert(context.get()) == 1) return;
  ERR_clear_error();
  throw UserError(fmt::format("it is no valid TLS {} certificate of the CA: {}",
                              purpose == X509_PURPOSE_SSL_CLIENT ? "client" : "server",
                              X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
}

void SignCertificate(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  // Strict verification requires key identifiers (RFC 5280, section 4.2.1). A CA of release 0.1.0 has none.
  X509V3_CTX context;
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  AddExtension(certificate, NID_subject_key_identifier, "hash", &context);
  if (X509_get_ext_by_NID(&issuer, NID_subject_key_identifier, -1) >= 0)
    AddExtension(certificate, NID_authority_key_identifier, "keyid:always", &context);
  CheckOpenSsl(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)), "X509_set_issuer_name");
  CheckOpenSsl(X509_sign(&certificate, &issuer_key, nullptr), "X509_sign");
}

}  // namespace

Credentials CreateCertificateAuthority(const std::string& organization) {
  const KeyPtr key = GenerateKey();
  const CertificatePtr certificate = CreateUnsignedCertificate(*key, kAuthorityValidityDays);
  AddSubjectAttribute(*certificate, NID_organizationName, organization);
  AddSubjectAttribute(*certificate, NID_commonName, kAuthorityCommonName);
  AddExtension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  AddExtension(*certificate, NID_key_usage, "critical,keyCertSign");
  SignCertificate(*certificate, *certificate, *key);
  return {.certificate = EncodePemCertificate(*certificate), .private_key = EncodePemPrivateKey(*key)};
}

Credentials IssueCredentials(const Credentials& authority, Role role, const std::string& name,
                             const std::string& host) {
  const CertificatePtr issuer = ParsePemCertificate(authority.certificate);
  const KeyPtr key = GenerateKey();
  const CertificatePtr certificate =
      CreateMemberCertificate(*key, {GetSubjectAttribute(*issuer, NID_organizationName), role, name}, host);
  SignCertificate(*certificate, *issuer, *ParsePemPrivateKey(authority.private_key));
  return {.certificate = EncodePemCertificate(*certificate), .private_key = EncodePemPrivateKey(*key)};
}

CertificateRequest CreateCertificateRequest(const Peer& peer, const std::string& host) {
  const KeyPtr key = GenerateKey();
  const CertificatePtr certificate = CreateMemberCertificate(*key, peer, host);
  const OpenSslPtr<X509_REQ, X509_REQ_free> request(X509_to_X509_REQ(certificate.get(), nullptr, nullptr));
  CheckOpenSsl(request && X509_REQ_add_extensions(request.get(), X509_get0_extensions(certificate.get())) &&
                   X509_REQ_sign(request.get(), key.get(), nullptr),
               "creating a certificate request");
  return {.text = EncodePemRequest(*request), .private_key = EncodePemPrivateKey(*key)};
}

void CheckIssuedCredentials(const Credentials& credentials, const Peer& peer,
                            const std::string& ca_certificates) {
  if (const Identity identity(credentials); identity.GetPeer() != peer) {
    throw UserError(fmt::format("its subject identifies {}, not {}", DescribePeer(identity.GetPeer()),
                                DescribePeer(peer)));
  }
  const CertificatePtr certificate = ParsePemCertificate(credentials.certificate);
  const CertificatePtr issuer = ParsePemCertificate(ca_certificates);
  VerifyForPurpose(*certificate, *issuer, X509_PURPOSE_SSL_CLIENT);
  if (IsNodeRole(peer.role)) VerifyForPurpose(*certificate, *issuer, X509_PURPOSE_SSL_SERVER);
}

void CheckRequestedHost(const std::string& certificate, const std::string& request) {
  STACK_OF(X509_EXTENSION)* extensions = X509_REQ_get_extensions(ParsePemRequest(request).get());
  const OpenSslPtr<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509V3_get_d2i(extensions, NID_subject_alt_name, nullptr, nullptr)));
  sk_X509_EXTENSION_pop_free(extensions, X509_EXTENSION_free);
  if (!names || sk_GENERAL_NAME_num(names.get()) == 0) return;
  int type = 0;
  const auto* name =
      static_cast<const ASN1_STRING*>(GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), 0), &type));
  if (type != GEN_IPADD && type != GEN_DNS) return;
  const unsigned char* bytes = ASN1_STRING_get0_data(name);
  const size_t byte_count = ASN1_STRING_length(name);
  const CertificatePtr parsed = ParsePemCertificate(certificate);
  if ((type == GEN_IPADD ? X509_check_ip(parsed.get(), bytes, byte_count, 0)
                         : X509_check_host(parsed.get(), reinterpret_cast<const char*>(bytes), byte_count,
                                           X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr)) == 1)
    return;
  throw UserError(
      "it lacks the subject alternative name of the request, which PostgreSQL clients verify; have the CA "
      "copy "
      "the request's extensions, as `openssl x509 -req -copy_extensions copy` does");
}

bool IsGeneratedAuthority(const std::string& certificate) {
  const CertificatePtr parsed = ParsePemCertificate(certificate);
  return X509_NAME_get_index_by_NID(X509_get_subject_name(parsed.get()), NID_commonName, -1) >= 0 &&
         GetSubjectAttribute(*parsed, NID_commonName) == kAuthorityCommonName;
}

std::string ExtractFirstCertificate(const std::string& certificates) {
  return EncodePemCertificate(*ParsePemCertificate(certificates));
}

Credentials CreateBrowserCredentials(const std::string& host) {
  const KeyPtr key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  CheckOpenSsl(key != nullptr, "EVP_PKEY_Q_keygen");
  const CertificatePtr certificate = CreateUnsignedCertificate(*key);
  AddSubjectAttribute(*certificate, NID_commonName, "Tercet web page");
  AddExtension(*certificate, NID_basic_constraints, "critical,CA:FALSE");
  AddExtension(*certificate, NID_ext_key_usage, "serverAuth");
  AddHostName(*certificate, host);
  SignCertificate(*certificate, *certificate, *key);
  return {.certificate = EncodePemCertificate(*certificate), .private_key = EncodePemPrivateKey(*key)};
}

bool AreBrowserCredentialsIntact(const Credentials& credentials) {
  const CertificatePtr certificate = ParsePemCertificate(credentials.certificate);
  const KeyPtr key = ParsePemPrivateKey(credentials.private_key);
  const OpenSslPtr<EVP_PKEY_CTX, EVP_PKEY_CTX_free> context(EVP_PKEY_CTX_new(key.get(), nullptr));
  const bool is_intact = context && EVP_PKEY_pairwise_check(context.get()) == 1 &&
                         X509_check_private_key(certificate.get(), key.get()) == 1 &&
                         X509_verify(certificate.get(), key.get()) == 1;
  ERR_clear_error();
  return is_intact;
}

bool IsCaCertificate(const std::string& certificate) {
  return X509_check_ca(ParsePemCertificate(certificate).get()) != 0;
}

std::string ComputeCertificateFingerprint(const std::string& certificate) {
  return ComputeSha256Hex(EncodeDerCertificate(*ParsePemCertificate(certificate)));
}

std::string ComputePublicKeyFingerprint(const std::string& certificate) {
  const CertificatePtr parsed = ParsePemCertificate(certificate);
  const EVP_PKEY* key = X509_get0_pubkey(parsed.get());
  if (key == nullptr) throw UserError("the certificate's public key is malformed: " + TakeOpenSslError());
  return ComputeSha256Hex(EncodeDerPublicKey(*key));
}

std::string ComputeKeyPairFingerprint(const std::string& private_key) {
  return ComputeSha256Hex(EncodeDerPublicKey(*ParsePemPrivateKey(private_key)));
}

}  // namespace tercet
