// The byte encodings from which all binary files and messages are built: fixed-size values in little-endian
// or big-endian order, varints, and length-prefixed strings.
#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "common/error.h"

namespace tercet {

static_assert(std::endian::native == std::endian::little);

// An integer, or an array or a struct of integers without padding. Its encoding is its memory.
template <typename Value>
concept FixedSizeValue = std::has_unique_object_representations_v<Value>;

// Valid while `value` lives.
template <FixedSizeValue Value>
std::string_view ViewBytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(Value)};
}

// Reads sizeof(Value) bytes at `bytes`, which need no alignment.
template <FixedSizeValue Value>
Value DecodeFixed(const void* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof(Value));
  return value;
}

template <std::integral Integer = uint64_t>
void AppendInteger(std::string& output, std::type_identity_t<Integer> value) {
  output.append(ViewBytes(value));
}

// The size of `bytes` as a `Length`, then `bytes`.
template <std::unsigned_integral Length = uint64_t>
void AppendString(std::string& output, std::string_view bytes) {
  AppendInteger<Length>(output, bytes.size());
  output.append(bytes);
}

// Unsigned LEB128: seven bits per byte, the lowest first.
inline void AppendVarint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

template <std::integral Integer>
  requires(sizeof(Integer) <= sizeof(uint64_t))
constexpr Integer ReverseBytes(Integer value) {
  return static_cast<Integer>(__builtin_bswap64(static_cast<uint64_t>(value)) >> (64 - 8 * sizeof(Integer)));
}

template <std::integral Integer>
void AppendBigEndian(std::string& output, Integer value) {
  AppendInteger<Integer>(output, ReverseBytes(value));
}

// Reads what AppendInteger and AppendString wrote. The input must outlive the views that it returns. A read
// past its end throws EnvironmentError.
class BinaryReader {
 public:
  explicit BinaryReader(std::string_view input) : input_(input) {}

  bool IsAtEnd() const { return input_.empty(); }

  template <std::integral Integer = uint64_t>
  Integer ReadInteger() {
    return DecodeFixed<Integer>(ReadBytes(sizeof(Integer)).data());
  }

  std::string_view ReadString() { return ReadBytes(ReadInteger()); }

  std::string_view ReadBytes(uint64_t byte_count) {
    if (byte_count > input_.size()) throw EnvironmentError("a binary file or message is truncated");
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

 private:
  std::string_view input_;
};

}  // namespace tercet
