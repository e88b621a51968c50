// The encodings of Parquet's Encodings.md that segments use.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace tercet {

// RLE / bit-packing hybrid, without a length. Each of `values` must fit into `width` bits.
void AppendRunLengthHybrid(std::string& output, std::span<const int64_t> values, size_t width);

// DELTA_BINARY_PACKED. If `is_int32`, only the low 32 bits of each value count.
void AppendDeltaBinaryPacked(std::string& output, std::span<const int64_t> values, bool is_int32);

}  // namespace tercet
