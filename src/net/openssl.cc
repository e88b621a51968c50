#include "net/openssl.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "common/error.h"

namespace tercet {
namespace {

using BioPtr = OpenSslPtr<BIO, BIO_free>;

template <typename Pointer, typename Read>
Pointer ParseObject(std::string_view bytes, std::string_view description, Read read) {
  const BioPtr input(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
  Pointer object(input ? read(input.get()) : nullptr);
  if (!object) throw UserError(fmt::format("malformed {}: {}", description, TakeOpenSslError()));
  return object;
}

template <typename Write>
std::string EncodeObject(Write write) {
  const BioPtr output(BIO_new(BIO_s_mem()));
  CheckOpenSsl(write(output.get()), "encoding");
  char* bytes = nullptr;
  const size_t byte_count = BIO_get_mem_data(output.get(), &bytes);
  return {bytes, byte_count};
}

}  // namespace

std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

void CheckOpenSsl(long result, std::string_view operation) {
  if (result <= 0) FailCheck(fmt::format("OpenSSL failed in {}: {}", operation, TakeOpenSslError()));
}

CertificatePtr ParsePemCertificate(std::string_view pem) {
  return ParseObject<CertificatePtr>(
      pem, "PEM certificate", [](BIO* input) { return PEM_read_bio_X509(input, nullptr, nullptr, nullptr); });
}

CertificatePtr ParseDerCertificate(std::string_view der) {
  return ParseObject<CertificatePtr>(der, "certificate",
                                     [](BIO* input) { return d2i_X509_bio(input, nullptr); });
}

OpenSslPtr<X509_REQ, X509_REQ_free> ParsePemRequest(std::string_view pem) {
  return ParseObject<OpenSslPtr<X509_REQ, X509_REQ_free>>(pem, "PEM certificate request", [](BIO* input) {
    return PEM_read_bio_X509_REQ(input, nullptr, nullptr, nullptr);
  });
}

KeyPtr ParsePemPrivateKey(std::string_view pem) {
  return ParseObject<KeyPtr>(pem, "PEM private key", [](BIO* input) {
    return PEM_read_bio_PrivateKey(input, nullptr, nullptr, nullptr);
  });
}

std::string EncodePemCertificate(const X509& certificate) {
  return EncodeObject([&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

std::string EncodePemRequest(const X509_REQ& request) {
  return EncodeObject([&](BIO* output) { return PEM_write_bio_X509_REQ(output, &request); });
}

std::string EncodeDerCertificate(const X509& certificate) {
  return EncodeObject([&](BIO* output) { return i2d_X509_bio(output, &certificate); });
}

std::string EncodeDerPublicKey(const EVP_PKEY& key) {
  return EncodeObject([&](BIO* output) { return i2d_PUBKEY_bio(output, &key); });
}

std::string EncodePemPrivateKey(const EVP_PKEY& key) {
  return EncodeObject([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string GetSubjectAttribute(const X509& certificate, int nid) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, nid, -1);
  if (index < 0) throw UserError(fmt::format("the certificate's subject has no {}", OBJ_nid2ln(nid)));
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

}  // namespace tercet
