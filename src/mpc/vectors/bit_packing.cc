#include "mpc/vectors/bit_packing.h"

#include <fmt/format.h>

#include "common/error.h"

namespace tercet {
namespace {

// Both layouts are `string_count` bit strings of `bit_count` bits, each padded to whole words.
void PackStrings(const uint64_t* words, size_t string_count, size_t bit_count, std::span<uint8_t> bytes) {
  Check(bytes.size() == GetPackedSize(string_count, bit_count), "the buffer does not have the packed size");
  BitWriter writer(bytes.data());
  const size_t stride = (bit_count + 63) / 64;
  for (size_t i = 0; i < string_count; ++i) writer.WriteBits(words + i * stride, bit_count);
  writer.Flush();
}

void UnpackStrings(std::span<const uint8_t> bytes, size_t string_count, size_t bit_count, uint64_t* words) {
  Check(bytes.size() == GetPackedSize(string_count, bit_count), "the buffer does not have the packed size");
  if (bytes.empty()) return;  // a malformed header can declare billions of empty strings
  BitReader reader(bytes);
  const size_t stride = (bit_count + 63) / 64;
  for (size_t i = 0; i < string_count; ++i) reader.ReadBits(words + i * stride, bit_count);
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
