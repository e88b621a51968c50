// Ownership and conversion of OpenSSL objects, for this module only.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

namespace tercet {

template <auto Free>
struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    Free(object);
  }
};

template <typename T, auto Free>
using OpenSslPtr = std::unique_ptr<T, OpenSslDeleter<Free>>;
using CertificatePtr = OpenSslPtr<X509, X509_free>;
using KeyPtr = OpenSslPtr<EVP_PKEY, EVP_PKEY_free>;

// The reason of this thread's first queued OpenSSL error. Clears the queue.
std::string TakeOpenSslError();
// Throws InternalError, naming `operation` and OpenSSL's reason, unless `result` is positive.
void CheckOpenSsl(long result, std::string_view operation);

// Each throws UserError for malformed input.
CertificatePtr ParsePemCertificate(std::string_view pem);
CertificatePtr ParseDerCertificate(std::string_view der);
OpenSslPtr<X509_REQ, X509_REQ_free> ParsePemRequest(std::string_view pem);
KeyPtr ParsePemPrivateKey(std::string_view pem);

std::string EncodePemCertificate(const X509& certificate);
std::string EncodePemRequest(const X509_REQ& request);
std::string EncodeDerCertificate(const X509& certificate);
// The SubjectPublicKeyInfo.
std::string EncodeDerPublicKey(const EVP_PKEY& key);
std::string EncodePemPrivateKey(const EVP_PKEY& key);

// The subject's attribute `nid`, such as NID_commonName. Throws UserError if it is missing.
std::string GetSubjectAttribute(const X509& certificate, int nid);

inline const unsigned char* GetUnsignedData(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace tercet
