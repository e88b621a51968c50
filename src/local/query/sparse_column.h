// The non-zero values of a column.
//
// In memory, a record is a 32-bit row index and a ValueEncoder's bytes. A packed record, as files hold it, is
// a varint of twice the distance from the previous row, plus one if the value repeats the previous one.
// Otherwise the value follows: a varint of its length without trailing zeros, and those bytes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/encoding.h"

namespace tercet {

inline void AppendSparseValue(std::string& column, uint32_t row, std::string_view value) {
  AppendInteger<uint32_t>(column, row);
  column.append(value);
}

// The packed records of `column`, by ascending row. Of several records of one row, the last counts.
std::string PackSparseColumn(std::string_view column, size_t byte_width);

// Calls visit(row, value) for each record of a packed column.
template <typename Visitor>
void VisitSparseValues(std::string_view packed_column, size_t byte_width, const Visitor& visit) {
  BinaryReader reader(packed_column);
  const auto read_varint = [&] {
    uint64_t result = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = reader.ReadInteger<uint8_t>();
      result |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) break;
    }
    return result;
  };
  std::string value(byte_width, '\0');
  for (uint32_t row = 0; !reader.IsAtEnd();) {
    const uint64_t header = read_varint();
    row += header / 2;
    if (header % 2 == 0) {
      const std::string_view bytes = reader.ReadBytes(read_varint()).substr(0, byte_width);
      std::fill(std::ranges::copy(bytes, value.begin()).out, value.end(), '\0');
    }
    visit(row, std::string_view(value));
  }
}

}  // namespace tercet
