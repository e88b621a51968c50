// A distinctive private value, and a search for it in every encoding that the product uses.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace tercet {

// Each pattern has at least 60 bits, so random bytes practically never match.
class Marker {
 public:
  // `text` has at least 8 bytes, and its first 8 are distinctive.
  static Marker MakeFromText(const std::string& text);
  // A BIGINT, or the unscaled value of a DECIMAL with a scale of up to 2. It has 18 digits.
  static Marker MakeFromInteger(uint64_t value);

  // Searches for text, hexadecimal text, the big-endian and the sortable form of keys, a packed word at any
  // bit offset, and a row of bit planes that have one of `plane_row_counts` rows.
  bool OccursIn(std::string_view bytes, const std::set<size_t>& plane_row_counts = {}) const;

 private:
  Marker(std::vector<std::string> byte_patterns, uint64_t word);

  std::vector<std::string> byte_patterns_;
  uint64_t word_;
};

}  // namespace tercet
