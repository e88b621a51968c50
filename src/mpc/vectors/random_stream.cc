#include "mpc/vectors/random_stream.h"

#include <openssl/evp.h>

#include <memory>

#include "common/error.h"

namespace tercet {
namespace {

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

CipherContext MakeCipherContext() {
  CipherContext context(EVP_CIPHER_CTX_new(), &EVP_CIPHER_CTX_free);
  if (!context || EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ctr(), nullptr, nullptr, nullptr) != 1) {
    throw EnvironmentError("OpenSSL cannot create an AES-128-CTR context");
  }
  return context;
}

// Draws uniform integers from consecutive substreams.
class IntegerSampler {
 public:
  IntegerSampler(const RandomStream& stream, size_t batch_size) : stream_(stream), words_(batch_size) {}

  // Rejection sampling without bias (Lemire, ACM TOMACS 29(1), 2019).
  uint32_t DrawBelow(uint32_t bound) {
    while (true) {
      const uint64_t product = uint64_t{DrawWord()} * bound;
      const auto fraction = static_cast<uint32_t>(product);
      if (fraction >= bound || fraction >= (0 - bound) % bound) return product >> 32;
    }
  }

 private:
  uint32_t DrawWord() {
    if (remaining_count_ == 0) {
      std::ranges::fill(words_, 0);
      XorKeystream(stream_, GetBytes(words_));
      ++stream_.substream;
      remaining_count_ = words_.size();
    }
    return words_[--remaining_count_];
  }

  RandomStream stream_;
  std::vector<uint32_t> words_;
  size_t remaining_count_ = 0;
};

}  // namespace

void XorKeystream(const RandomStream& stream, std::span<uint8_t> bytes) {
  Check(bytes.size() < uint64_t{1} << 36, "a keystream would overflow its 32-bit block index");
  thread_local CipherContext context = MakeCipherContext();
  const std::array<uint32_t, 4> counter = {stream.operation, stream.step, stream.substream, 0};
  bool is_successful = EVP_EncryptInit_ex2(context.get(), nullptr, stream.key.data(),
                                           reinterpret_cast<const uint8_t*>(counter.data()), nullptr) == 1;
  while (is_successful && !bytes.empty()) {
    int size = static_cast<int>(std::min<size_t>(bytes.size(), 1 << 30));
    is_successful = EVP_EncryptUpdate(context.get(), bytes.data(), &size, bytes.data(), size) == 1;
    bytes = bytes.subspan(size);
  }
  if (!is_successful) throw EnvironmentError("OpenSSL failed to run AES-128-CTR");
}

Permutation GeneratePermutation(const RandomStream& stream, size_t row_count) {
  IntegerSampler sampler(stream, std::min<size_t>(row_count, 4096));
  Permutation permutation(row_count);
  for (uint32_t row = 1; row < row_count; ++row) {
    const uint32_t other_row = sampler.DrawBelow(row + 1);
    permutation[row] = permutation[other_row];
    permutation[other_row] = row;
  }
  return permutation;
}

}  // namespace tercet
