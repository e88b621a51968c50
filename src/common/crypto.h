// Hashing, secure randomness and hexadecimal text. Byte strings are std::string. All are thread-safe.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>

struct evp_md_ctx_st;

namespace tercet {

// The 32-byte digest.
std::string ComputeSha256(std::string_view bytes);
// The digest as 64 lower-case hexadecimal digits.
std::string ComputeSha256Hex(std::string_view bytes);

// Incremental SHA-256. One object serves one thread and one digest.
class Sha256 {
 public:
  Sha256();
  void Update(std::string_view bytes);
  // The 32-byte digest.
  std::string Finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// Cryptographically secure, seeded by the operating system.
void FillRandomBytes(std::span<std::byte> bytes);
std::string GenerateRandomBytes(size_t byte_count);

std::string EncodeHex(std::string_view bytes);
// Throws UserError unless `text` is an even number of hexadecimal digits.
std::string DecodeHex(std::string_view text);

}  // namespace tercet
