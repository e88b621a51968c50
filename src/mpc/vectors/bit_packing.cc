#include "mpc/vectors/bit_packing.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/encoding.h"
#include "common/error.h"

namespace tercet {
namespace {

// Eight strings fill whole bytes, so the positions within such a group are compile-time constants.
constexpr size_t kGroupSize = 8;
constexpr size_t kMaxShortBits = 128;

// The leading strings, in whole groups, that can be accessed in whole words without passing the buffer's end.
size_t CountFastStrings(size_t string_count, size_t bit_count) {
  if (bit_count == 0 || bit_count > kMaxShortBits) return 0;
  return (string_count - std::min(string_count, 128 / bit_count + 1)) / kGroupSize * kGroupSize;
}

// Overwrites up to 8 bytes after the strings.
template <size_t kBitCount>
void PackShortStrings(const uint64_t* __restrict words, size_t string_count, uint8_t* __restrict bytes) {
  constexpr size_t kWordCount = (kBitCount + 63) / 64;
  for (; string_count > 0; string_count -= kGroupSize, words += kGroupSize * kWordCount, bytes += kBitCount) {
    uint64_t pending = 0;
#pragma GCC unroll 16
    for (size_t i = 0; i < kGroupSize * kWordCount; ++i) {
      const size_t position = i / kWordCount * kBitCount + i % kWordCount * 64;
      const size_t count = std::min<size_t>(64, kBitCount - i % kWordCount * 64);
      const uint64_t value = words[i] & UINT64_MAX >> (64 - count);
      pending |= value << position % 64;
      if (position % 64 + count < 64) continue;
      std::memcpy(bytes + position / 64 * 8, &pending, sizeof(pending));
      pending = value >> 1 >> (63 - position % 64);
    }
    std::memcpy(bytes + kBitCount / 8 * 8, &pending, sizeof(pending));
  }
}

// Reads up to 9 bytes after the strings.
template <size_t kBitCount>
void UnpackShortStrings(const uint8_t* __restrict bytes, size_t string_count, uint64_t* __restrict words) {
  constexpr size_t kWordCount = (kBitCount + 63) / 64;
  for (; string_count > 0; string_count -= kGroupSize, words += kGroupSize * kWordCount, bytes += kBitCount) {
#pragma GCC unroll 16
    for (size_t i = 0; i < kGroupSize * kWordCount; ++i) {
      const size_t position = i / kWordCount * kBitCount + i % kWordCount * 64;
      const size_t count = std::min<size_t>(64, kBitCount - i % kWordCount * 64);
      words[i] = DecodeFixed<uint64_t>(bytes + position / 8) >> position % 8;
      if (position % 8 + count > 64)
        words[i] |= uint64_t{bytes[position / 8 + 8]} << 1 << (63 - position % 8);
    }
  }
}

struct ShortStringCodec {
  decltype(&PackShortStrings<1>) pack;
  decltype(&UnpackShortStrings<1>) unpack;
};

// Element i is for strings of i + 1 bits.
constexpr auto kShortStringCodecs = []<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
  return std::array{ShortStringCodec{PackShortStrings<kIndexes + 1>, UnpackShortStrings<kIndexes + 1>}...};
}(std::make_index_sequence<kMaxShortBits>());

// Both layouts are `string_count` bit strings of `bit_count` bits, each padded to whole words.
void PackStrings(const uint64_t* words, size_t string_count, size_t bit_count, std::span<uint8_t> bytes) {
  Check(bytes.size() == GetPackedSize(string_count, bit_count), "the buffer does not have the packed size");
  const size_t fast_count = CountFastStrings(string_count, bit_count);
  if (fast_count > 0) kShortStringCodecs[bit_count - 1].pack(words, fast_count, bytes.data());
  BitWriter writer(bytes.data() + fast_count * bit_count / 8);
  const size_t stride = (bit_count + 63) / 64;
  for (size_t i = fast_count; i < string_count; ++i) writer.WriteBits(words + i * stride, bit_count);
  writer.Flush();
}

void UnpackStrings(std::span<const uint8_t> bytes, size_t string_count, size_t bit_count, uint64_t* words) {
  Check(bytes.size() == GetPackedSize(string_count, bit_count), "the buffer does not have the packed size");
  if (bytes.empty()) return;  // a malformed header can declare billions of empty strings
  const size_t fast_count = CountFastStrings(string_count, bit_count);
  if (fast_count > 0) kShortStringCodecs[bit_count - 1].unpack(bytes.data(), fast_count, words);
  BitReader reader(bytes.subspan(fast_count * bit_count / 8));
  const size_t stride = (bit_count + 63) / 64;
  for (size_t i = fast_count; i < string_count; ++i) reader.ReadBits(words + i * stride, bit_count);
}

}  // namespace

void PackVector(const RingVector& vector, std::span<uint8_t> bytes) {
  PackStrings(vector.words.data(), vector.row_count, vector.bit_width, bytes);
}

void PackVector(const BitPlanes& planes, std::span<uint8_t> bytes) {
  PackStrings(planes.words.data(), planes.bit_width, planes.row_count, bytes);
}

void UnpackVector(std::span<const uint8_t> bytes, RingVector& vector) {
  UnpackStrings(bytes, vector.row_count, vector.bit_width, vector.words.data());
}

void UnpackVector(std::span<const uint8_t> bytes, BitPlanes& planes) {
  UnpackStrings(bytes, planes.bit_width, planes.row_count, planes.words.data());
}

std::span<const uint8_t> MessageReader::ReadBytes(size_t size) {
  if (size > bytes_.size()) {
    throw EnvironmentError(fmt::format("a share message is {} bytes too short", size - bytes_.size()));
  }
  const std::span<const uint8_t> result = bytes_.first(size);
  bytes_ = bytes_.subspan(size);
  return result;
}

void MessageReader::RequireEnd() const {
  if (!bytes_.empty())
    throw EnvironmentError(fmt::format("a share message is {} bytes too long", bytes_.size()));
}

}  // namespace tercet
