#include "catalog/ca_certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <memory>
#include <ranges>

#include "catalog/federation.h"

namespace tercet {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

// Null if `pem` is malformed.
Certificate ParseFirstCertificate(const std::string& pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  Certificate certificate(input ? PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr) : nullptr,
                          X509_free);
  ERR_clear_error();
  return certificate;
}

std::string EncodeSignedContent(X509& certificate) {
  std::string bytes(std::max(0, i2d_re_X509_tbs(&certificate, nullptr)), '\0');
  auto* output = reinterpret_cast<unsigned char*>(bytes.data());
  if (!bytes.empty()) i2d_re_X509_tbs(&certificate, &output);
  return bytes;
}

template <typename Predicate>
bool CompareCertificates(const std::string& left, const std::string& right, Predicate is_equal) {
  const auto skip_spaces = std::views::filter([](unsigned char byte) { return std::isspace(byte) == 0; });
  if (std::ranges::equal(left | skip_spaces, right | skip_spaces)) return true;
  const Certificate left_certificate = ParseFirstCertificate(left);
  const Certificate right_certificate = ParseFirstCertificate(right);
  return left_certificate && right_certificate && is_equal(*left_certificate, *right_certificate);
}

}  // namespace

bool IsSameCertificate(const std::string& left, const std::string& right) {
  return CompareCertificates(left, right, [](X509& first, X509& second) {
    return EncodeSignedContent(first) == EncodeSignedContent(second);
  });
}

bool IsSameAuthority(const std::string& left, const std::string& right) {
  return CompareCertificates(left, right, [](const X509& first, const X509& second) {
    const EVP_PKEY* first_key = X509_get0_pubkey(&first);
    const EVP_PKEY* second_key = X509_get0_pubkey(&second);
    const bool is_equal =
        first_key != nullptr && second_key != nullptr && EVP_PKEY_eq(first_key, second_key) == 1;
    ERR_clear_error();
    return is_equal;
  });
}

}  // namespace tercet
