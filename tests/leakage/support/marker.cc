#include "tests/leakage/support/marker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"

namespace tercet {
namespace {

constexpr size_t kWordBitCount = 60;  // the width of DECIMAL(18,2) without its sign
constexpr size_t kWindowBitCount = 56;

// At least kWindowBitCount bits from `offset` on. Those beyond the end are zero.
uint64_t LoadWindow(std::string_view bytes, size_t offset) {
  uint64_t window = 0;
  const std::string_view source = bytes.substr(std::min(offset / 8, bytes.size()), sizeof(window));
  if (source.size() == sizeof(window)) {
    std::memcpy(&window, source.data(), sizeof(window));
  } else {
    source.copy(reinterpret_cast<char*>(&window), source.size());
  }
  return window >> (offset % 8);
}

// Whether, for some offset, bit i of `word` is bit offset + i * stride of `bytes`. Tests a window of offsets
// at once.
bool ContainsWord(std::string_view bytes, uint64_t word, size_t stride) {
  for (size_t offset = 0; offset + (kWordBitCount - 1) * stride < 8 * bytes.size();
       offset += kWindowBitCount) {
    uint64_t matches = (uint64_t{1} << kWindowBitCount) - 1;
    for (size_t bit = 0; bit < kWordBitCount && matches != 0; ++bit)
      matches &= LoadWindow(bytes, offset + bit * stride) ^ ((word >> bit & 1) - 1);
    if (matches != 0) return true;
  }
  return false;
}

}  // namespace

Marker::Marker(std::vector<std::string> byte_patterns, uint64_t word)
    : byte_patterns_(std::move(byte_patterns)), word_(word) {
  byte_patterns_.push_back(fmt::format("{:x}", word));
  byte_patterns_.push_back(fmt::format("{:X}", word));
}

Marker Marker::MakeFromText(const std::string& text) {
  Check(text.size() >= sizeof(uint64_t), "a marker's text has fewer than 8 bytes");
  const std::string prefix = text.substr(0, sizeof(uint64_t));
  std::string sortable_key;
  uint64_t word = 0;
  for (const char character : prefix) {
    sortable_key += static_cast<char>(character + 1);
    word = word << 8 | static_cast<uint8_t>(character);
  }
  return {{prefix, sortable_key}, word};
}

Marker Marker::MakeFromInteger(uint64_t value) {
  const std::string digits = std::to_string(value);
  Check(digits.size() == 18, "a marker's value does not have 18 digits");
  std::string big_endian;
  for (int shift = 56; shift >= 0; shift -= 8) big_endian += static_cast<char>(value >> shift);
  return {{digits.substr(0, 16), big_endian}, value};
}

bool Marker::OccursIn(std::string_view bytes, const std::set<size_t>& plane_row_counts) const {
  const auto contains_pattern = [&](const std::string& pattern) {
    return bytes.find(pattern) != std::string_view::npos;
  };
  const auto contains_word = [&](size_t stride) { return ContainsWord(bytes, word_, stride); };
  return std::ranges::any_of(byte_patterns_, contains_pattern) || contains_word(1) ||
         std::ranges::any_of(plane_row_counts, contains_word);
}

}  // namespace tercet
