// The wire form of vectors: exactly row_count * bit_width bits, little-endian, padded with zeros to a byte.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "mpc/vectors/bit_planes.h"
#include "mpc/vectors/ring_vector.h"

namespace tercet {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t GetPackedSize(uint64_t row_count, uint64_t bit_width) {
  return (row_count * bit_width + 7) / 8;
}

// Appends bit strings to a buffer that has room for them. Flush writes the last partial word.
class BitWriter {
 public:
  explicit BitWriter(uint8_t* bytes) : bytes_(bytes) {}

  void WriteBits(const uint64_t* words, size_t bit_count) {
    if (pending_count_ == 0 && bit_count >= kMinimumCopyBits) {
      std::memcpy(bytes_, words, bit_count / 64 * 8);
      bytes_ += bit_count / 64 * 8;
    } else {
      for (size_t i = 0; i < bit_count / 64; ++i) WriteWord(words[i], 64);
    }
    const size_t rest = bit_count % 64;
    if (rest > 0) WriteWord(words[bit_count / 64] & UINT64_MAX >> (64 - rest), rest);
  }

  void Flush() {
    if (pending_count_ > 0) std::memcpy(bytes_, &pending_, (pending_count_ + 7) / 8);
  }

 private:
  static constexpr size_t kMinimumCopyBits = 512;

  void WriteWord(uint64_t word, size_t bit_count) {
    pending_ |= word << pending_count_;
    if (pending_count_ + bit_count >= 64) {
      std::memcpy(bytes_, &pending_, 8);
      bytes_ += 8;
      pending_ = word >> 1 >> (63 - pending_count_);
    }
    pending_count_ = (pending_count_ + bit_count) % 64;
  }

  uint8_t* bytes_;
  uint64_t pending_ = 0;
  size_t pending_count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(std::span<const uint8_t> bytes) : bytes_(bytes) {}

  // The bits of the last word beyond `bit_count` are arbitrary.
  void ReadBits(uint64_t* words, size_t bit_count) {
    size_t word = 0;
    if (position_ % 8 == 0 && bit_count >= kMinimumCopyBits) {
      word = bit_count / 64;
      std::memcpy(words, bytes_.data() + position_ / 8, word * 8);
    }
    for (; word * 64 < bit_count; ++word) words[word] = ReadWord(position_ + word * 64);
    position_ += bit_count;
  }

 private:
  static constexpr size_t kMinimumCopyBits = 512;

  uint64_t ReadWord(size_t position) const {
    const size_t offset = position / 8;
    uint64_t low = 0;
    if (offset + 8 >= bytes_.size()) [[unlikely]] {
      for (size_t i = offset; i < bytes_.size(); ++i) low |= uint64_t{bytes_[i]} << 8 * (i - offset);
      return low >> position % 8;
    }
    std::memcpy(&low, bytes_.data() + offset, 8);
    return low >> position % 8 | uint64_t{bytes_[offset + 8]} << 1 << (63 - position % 8);
  }

  std::span<const uint8_t> bytes_;
  size_t position_ = 0;
};

// `bytes` has GetPackedSize(vector.row_count, vector.bit_width) bytes.
void PackVector(const RingVector& vector, std::span<uint8_t> bytes);
void PackVector(const BitPlanes& planes, std::span<uint8_t> bytes);
void UnpackVector(std::span<const uint8_t> bytes, RingVector& vector);
void UnpackVector(std::span<const uint8_t> bytes, BitPlanes& planes);

// Enlarges `buffer` by `size` bytes and returns them.
inline std::span<uint8_t> ExtendBuffer(std::vector<uint8_t>& buffer, size_t size) {
  buffer.resize(buffer.size() + size);
  return std::span(buffer).last(size);
}

template <typename Vector>
void AppendPacked(std::vector<uint8_t>& buffer, const Vector& vector) {
  PackVector(vector, ExtendBuffer(buffer, GetPackedSize(vector.row_count, vector.bit_width)));
}

// Consumes a message from the front. Throws EnvironmentError if the message is too short or too long.
class MessageReader {
 public:
  MessageReader() = default;
  explicit MessageReader(std::span<const uint8_t> bytes) : bytes_(bytes) {}

  std::span<const uint8_t> ReadBytes(size_t size);
  void RequireEnd() const;

  template <typename Vector>
  Vector ReadVector(size_t row_count, size_t bit_width) {
    const std::span<const uint8_t> bytes = ReadBytes(GetPackedSize(row_count, bit_width));
    Vector vector = Vector::MakeZeros(row_count, bit_width);
    UnpackVector(bytes, vector);
    return vector;
  }

 private:
  std::span<const uint8_t> bytes_;
};

}  // namespace tercet
