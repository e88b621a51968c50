// The non-zero values of a column, as records of a 32-bit row index and a ValueEncoder's bytes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/encoding.h"

namespace tercet {

inline void AppendSparseValue(std::string& column, uint32_t row, std::string_view value) {
  AppendInteger<uint32_t>(column, row);
  column.append(value);
}

// Calls visit(row, value) for each record.
template <typename Visitor>
void VisitSparseValues(std::string_view column, size_t byte_width, const Visitor& visit) {
  const size_t record_size = sizeof(uint32_t) + byte_width;
  for (size_t offset = 0; offset + record_size <= column.size(); offset += record_size) {
    const auto row = DecodeFixed<uint32_t>(&column[offset]);
    visit(row, column.substr(offset + sizeof(row), byte_width));
  }
}

}  // namespace tercet
