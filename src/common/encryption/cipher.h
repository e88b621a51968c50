// Authenticated encryption with OpenSSL's AES-256-GCM.
#pragma once

#include <memory>
#include <string_view>

struct evp_cipher_ctx_st;

namespace tercet {

// Not thread-safe. A ciphertext is a random nonce, the encrypted bytes and the tag.
class Cipher {
 public:
  static constexpr size_t kKeyBytes = 32;
  static constexpr size_t kNonceBytes = 12;
  static constexpr size_t kTagBytes = 16;
  static constexpr size_t kOverheadBytes = kNonceBytes + kTagBytes;

  // The AES key is HMAC-SHA-256(key, context). One context may serve at most 2^32 messages.
  Cipher(std::string_view key, std::string_view context);

  // Writes plaintext.size() + kOverheadBytes bytes to `target`.
  void EncryptMessage(std::string_view plaintext, std::string_view associated_data, char* target);
  // Writes ciphertext.size() - kOverheadBytes bytes to `target`. Returns whether they are authentic.
  [[nodiscard]] bool DecryptMessage(std::string_view ciphertext, std::string_view associated_data,
                                    char* target);

 private:
  void ProcessMessage(bool encrypts, const char* nonce, std::string_view associated_data,
                      std::string_view input, char* target);

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
};

}  // namespace tercet
