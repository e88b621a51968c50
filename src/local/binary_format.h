// Little-endian integers and length-prefixed byte strings, for the files that tasks exchange.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "common/error.h"

namespace tercet {

static_assert(std::endian::native == std::endian::little);

inline void AppendInteger(std::string& output, uint64_t value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

inline void AppendString(std::string& output, std::string_view bytes) {
  AppendInteger(output, bytes.size());
  output.append(bytes);
}

// Reads what AppendInteger and AppendString wrote. Throws EnvironmentError past the end of the input.
class BinaryReader {
 public:
  explicit BinaryReader(std::string_view input) : input_(input) {}

  bool IsAtEnd() const { return input_.empty(); }

  uint64_t ReadInteger() {
    uint64_t value = 0;
    std::memcpy(&value, ReadBytes(sizeof(value)).data(), sizeof(value));
    return value;
  }

  // A view of the input.
  std::string_view ReadString() { return ReadBytes(ReadInteger()); }

  std::string_view ReadBytes(uint64_t byte_count) {
    if (byte_count > input_.size()) throw EnvironmentError("a local task's file is truncated");
    const std::string_view bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

 private:
  std::string_view input_;
};

}  // namespace tercet
