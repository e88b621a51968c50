#include "net/certificate_revocation.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>

#include <algorithm>
#include <vector>

#include "common/crypto.h"

namespace tercet {
namespace {

using NumberPtr = OpenSslPtr<BIGNUM, BN_free>;

// If (r, s) is valid, so is (r, n - s), where n is the order of the curve.
std::string NegateEcdsaSignature(std::string_view signature, const EVP_PKEY& key) {
  const unsigned char* input = GetUnsignedData(signature);
  const OpenSslPtr<ECDSA_SIG, ECDSA_SIG_free> pair(
      d2i_ECDSA_SIG(nullptr, &input, static_cast<long>(signature.size())));
  BIGNUM* order = nullptr;
  CheckOpenSsl(pair && EVP_PKEY_get_bn_param(&key, OSSL_PKEY_PARAM_EC_ORDER, &order),
               "reading an ECDSA signature");
  NumberPtr negated_s(order);
  NumberPtr r(BN_dup(ECDSA_SIG_get0_r(pair.get())));
  CheckOpenSsl(r && BN_sub(negated_s.get(), negated_s.get(), ECDSA_SIG_get0_s(pair.get())) &&
                   ECDSA_SIG_set0(pair.get(), r.release(), negated_s.release()),
               "negating an ECDSA signature");
  std::string result(i2d_ECDSA_SIG(pair.get(), nullptr), '\0');
  auto* output = reinterpret_cast<unsigned char*>(result.data());
  CheckOpenSsl(i2d_ECDSA_SIG(pair.get(), &output), "i2d_ECDSA_SIG");
  return result;
}

// Those that a CA may have written, if `signature` is valid.
std::vector<std::string> ListEquivalentSignatures(const std::string& signature, const EVP_PKEY& key) {
  if (EVP_PKEY_is_a(&key, "EC") == 1) return {signature, NegateEcdsaSignature(signature, key)};
  // RSA-PSS also accepts a signature without its leading zeros.
  const size_t full_size = std::max<size_t>(EVP_PKEY_get_size(&key), signature.size());
  return {signature, std::string(full_size - signature.size(), '\0') + signature};
}

}  // namespace

bool IsRevoked(const X509& certificate, const X509& issuer, const std::set<std::string>& fingerprints) {
  const EVP_PKEY* key = X509_get0_pubkey(&certificate);
  if (key == nullptr || fingerprints.contains(ComputeSha256Hex(EncodeDerPublicKey(*key)))) return true;
  const CertificatePtr copy = ParseDerCertificate(EncodeDerCertificate(certificate));
  const ASN1_BIT_STRING* signature = nullptr;
  X509_get0_signature(&signature, nullptr, copy.get());
  const std::string bytes(reinterpret_cast<const char*>(ASN1_STRING_get0_data(signature)),
                          ASN1_STRING_length(signature));
  return std::ranges::any_of(
      ListEquivalentSignatures(bytes, *X509_get0_pubkey(&issuer)), [&](const std::string& equivalent) {
        // OpenSSL has no setter for the signature.
        CheckOpenSsl(ASN1_STRING_set(const_cast<ASN1_BIT_STRING*>(signature), equivalent.data(),
                                     static_cast<int>(equivalent.size())),
                     "ASN1_STRING_set");
        return fingerprints.contains(ComputeSha256Hex(EncodeDerCertificate(*copy)));
      });
}

}  // namespace tercet
