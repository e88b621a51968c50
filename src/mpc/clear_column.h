// A cleartext column of fixed-width integers: what an owner shares and what a recipient opens.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/big_int.h"

namespace tercet {

// Row-major, least significant limb first. Values are residues modulo 2^bit_width.
struct ClearColumn {
  size_t row_count = 0;
  size_t bit_width = 0;
  std::vector<uint64_t> limbs;

  static ClearColumn MakeZeros(size_t row_count, size_t bit_width);
  size_t GetLimbCount() const { return (bit_width + 63) / 64; }
  BigInt GetValue(size_t row) const;               // in [0, 2^bit_width)
  void SetValue(size_t row, const BigInt& value);  // reduces `value`, which may be negative
  // Reduces the little-endian `bytes`, extended by ones if `is_negative` and by zeros otherwise.
  void SetBytes(size_t row, std::string_view bytes, bool is_negative);
};

}  // namespace tercet
