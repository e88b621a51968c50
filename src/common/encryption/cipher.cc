#include "common/encryption/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <array>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {
namespace {

const unsigned char* CastBytes(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}
unsigned char* CastBytes(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

// With valid arguments, OpenSSL fails only if it cannot allocate.
void CheckCall(bool has_succeeded) {
  if (!has_succeeded) throw EnvironmentError("OpenSSL's AES-256-GCM failed: Cannot allocate memory");
}

}  // namespace

Cipher::Cipher(std::string_view key, std::string_view context)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  Check(key.size() == kKeyBytes, "key.size() differs from kKeyBytes");
  std::array<unsigned char, kKeyBytes> derived_key{};
  CheckCall(context_ != nullptr &&
            HMAC(EVP_sha256(), key.data(), kKeyBytes, CastBytes(context), context.size(), derived_key.data(),
                 nullptr) != nullptr &&
            EVP_CipherInit_ex2(context_.get(), EVP_aes_256_gcm(), derived_key.data(), nullptr, 1, nullptr) ==
                1);
}

void Cipher::ProcessMessage(bool encrypts, const char* nonce, std::string_view associated_data,
                            std::string_view input, char* target) {
  const auto add_bytes = [&](std::string_view bytes, char* output) {
    int byte_count = 0;
    CheckCall(bytes.empty() || EVP_CipherUpdate(context_.get(), CastBytes(output), &byte_count,
                                                CastBytes(bytes), static_cast<int>(bytes.size())) == 1);
  };
  CheckCall(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, CastBytes({nonce, kNonceBytes}),
                               encrypts ? 1 : 0, nullptr) == 1);
  add_bytes(associated_data, nullptr);
  add_bytes(input, target);
}

void Cipher::EncryptMessage(std::string_view plaintext, std::string_view associated_data, char* target) {
  FillRandomBytes(std::as_writable_bytes(std::span(target, kNonceBytes)));
  ProcessMessage(/*encrypts=*/true, target, associated_data, plaintext, target + kNonceBytes);
  char* tag = target + kNonceBytes + plaintext.size();
  int byte_count = 0;
  CheckCall(EVP_CipherFinal_ex(context_.get(), CastBytes(tag), &byte_count) == 1 &&
            EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
}

bool Cipher::DecryptMessage(std::string_view ciphertext, std::string_view associated_data, char* target) {
  if (ciphertext.size() < kOverheadBytes) return false;
  ProcessMessage(/*encrypts=*/false, &ciphertext.front(), associated_data,
                 ciphertext.substr(kNonceBytes, ciphertext.size() - kOverheadBytes), target);
  std::array<char, kTagBytes> tag{};
  ciphertext.copy(tag.data(), kTagBytes, ciphertext.size() - kTagBytes);
  CheckCall(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1);
  int byte_count = 0;
  return EVP_CipherFinal_ex(context_.get(), CastBytes(tag.data()), &byte_count) == 1;
}

}  // namespace tercet
