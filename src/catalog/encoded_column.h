// The compressed form in which the log holds a regular column of a large public table, such as a calendar's.
// It is a JSON array, in which an integer is the difference from the previous one, as a zstd frame in hex.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/sql_type.h"

namespace tercet {

inline constexpr uint64_t kMaxEncodedRowCount = 131'072;
inline constexpr uint64_t kMaxEncodedStringLength = 64;

// Empty if one of `values` is a DOUBLE, or an integer of more than 62 bits.
std::string EncodeColumn(const std::vector<SqlValue>& values);
// Throws UserError unless `text` encodes `row_count` values.
std::vector<SqlValue> DecodeColumn(const std::string& text, uint64_t row_count);

}  // namespace tercet
