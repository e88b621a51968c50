#include "common/crypto.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/error.h"

namespace tercet {

std::string ComputeSha256(std::string_view bytes) {
  Sha256 hash;
  hash.Update(bytes);
  return hash.Finish();
}

std::string ComputeSha256Hex(std::string_view bytes) { return EncodeHex(ComputeSha256(bytes)); }

Sha256::Sha256() : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  Check(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1, "SHA-256 is unavailable");
}

void Sha256::Update(std::string_view bytes) {
  Check(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1, "EVP_DigestUpdate failed");
}

std::string Sha256::Finish() {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  Check(EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) == 1,
        "EVP_DigestFinal_ex failed");
  return digest;
}

void FillRandomBytes(std::span<std::byte> bytes) {
  if (RAND_bytes_ex(nullptr, reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), 0) != 1) {
    throw EnvironmentError("the operating system's random number generator failed");
  }
}

std::string GenerateRandomBytes(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  FillRandomBytes(std::as_writable_bytes(std::span(bytes)));
  return bytes;
}

std::string EncodeHex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text;
  text.reserve(2 * bytes.size());
  for (const unsigned char byte : bytes) {
    text += kDigits[byte >> 4];
    text += kDigits[byte & 15];
  }
  return text;
}

std::string DecodeHex(std::string_view text) {
  if (text.size() % 2 != 0) throw UserError(fmt::format("hexadecimal text has odd length {}", text.size()));
  std::string bytes(text.size() / 2, '\0');
  for (size_t index = 0; index < text.size(); ++index) {
    const int digit = OPENSSL_hexchar2int(text[index]);
    if (digit < 0)
      throw UserError(fmt::format("the character at index {} is not a hexadecimal digit", index));
    bytes[index / 2] = static_cast<char>(bytes[index / 2] << 4 | digit);
  }
  return bytes;
}

}  // namespace tercet
