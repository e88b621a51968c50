// Integers of a fixed number of bits, least significant bit first, as Parquet packs them.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "common/encoding.h"

namespace tercet {

// Appends `value - base`, modulo 2^64, in `width` bits for each of `values`. Each difference must fit.
void AppendBits(std::string& output, std::span<const int64_t> values, int64_t base, size_t width);

// Appends the width and the minimum of `values`, then their bits (frame of reference), but not their count.
void AppendPackedIntegers(std::string& output, std::span<const int64_t> values);
// Fills `values`, whose size must be the count that was appended.
void ReadPackedIntegers(BinaryReader& reader, std::span<int64_t> values);

}  // namespace tercet
