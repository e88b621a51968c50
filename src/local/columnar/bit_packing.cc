#include "local/columnar/bit_packing.h"

#include <algorithm>

namespace tercet {

void AppendBits(std::string& output, std::span<const int64_t> values, int64_t base, size_t width) {
  if (width == 0) return;
  const size_t begin = output.size();
  output.resize(begin + (values.size() * width + 7) / 8);
  char* target = output.data() + begin;
  uint64_t word = 0;
  size_t bit_count = 0;
  for (const int64_t value : values) {
    const uint64_t difference = static_cast<uint64_t>(value) - static_cast<uint64_t>(base);
    word |= difference << bit_count;
    bit_count += width;
    if (bit_count < 64) continue;
    std::memcpy(target, &word, sizeof(word));
    target += sizeof(word);
    bit_count -= 64;
    word = bit_count == 0 ? 0 : difference >> (width - bit_count);
  }
  std::memcpy(target, &word, (bit_count + 7) / 8);
}

void AppendPackedIntegers(std::string& output, std::span<const int64_t> values) {
  if (values.empty()) return;
  int64_t minimum = values.front();
  int64_t maximum = minimum;
  for (const int64_t value : values) {
    minimum = std::min(minimum, value);
    maximum = std::max(maximum, value);
  }
  const size_t width = std::bit_width(static_cast<uint64_t>(maximum) - static_cast<uint64_t>(minimum));
  output.push_back(static_cast<char>(width));
  AppendInteger(output, minimum);
  AppendBits(output, values, minimum, width);
}

void ReadPackedIntegers(BinaryReader& reader, std::span<int64_t> values) {
  if (values.empty()) return;
  const size_t width = static_cast<uint8_t>(reader.ReadBytes(1).front());
  Check(width <= 64, "packed integers have more than 64 bits");
  const uint64_t base = reader.ReadInteger();
  if (width == 0) {
    std::ranges::fill(values, static_cast<int64_t>(base));
    return;
  }
  std::string bytes(reader.ReadBytes((values.size() * width + 7) / 8));
  bytes.append(sizeof(unsigned __int128), '\0');  // for the last loads
  const uint64_t mask = ~uint64_t{0} >> (64 - width);
  const char* source = bytes.data();
  for (size_t index = 0, bit = 0; index < values.size(); ++index, bit += width) {
    unsigned __int128 words = 0;
    std::memcpy(&words, source + bit / 8, sizeof(words));
    values[index] = static_cast<int64_t>(base + (static_cast<uint64_t>(words >> (bit % 8)) & mask));
  }
}

}  // namespace tercet
