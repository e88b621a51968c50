#include "local/columnar/parquet_encodings.h"

#include <algorithm>
#include <array>

#include "common/encoding.h"
#include "local/columnar/bit_packing.h"
#include "local/columnar/thrift_compact.h"

namespace tercet {
namespace {

constexpr size_t kGroupSize = 8;  // of bit-packed values
constexpr size_t kMinRunLength = 16;
constexpr size_t kMiniblockSize = 32;
constexpr size_t kMiniblockCount = 4;
constexpr size_t kBlockSize = kMiniblockSize * kMiniblockCount;

void AppendPackedGroups(std::string& output, std::span<const int64_t> values, size_t width) {
  if (values.empty()) return;
  const size_t group_count = (values.size() + kGroupSize - 1) / kGroupSize;
  AppendVarint(output, group_count << 1 | 1);
  const size_t end = output.size() + group_count * width;
  AppendBits(output, values, 0, width);
  output.resize(end);
}

// `deltas` has `count` values, and the rest is padding.
void AppendDeltaBlock(std::string& output, std::array<int64_t, kBlockSize>& deltas, size_t count) {
  int64_t minimum = deltas[0];
  for (size_t index = 1; index < count; ++index) minimum = std::min(minimum, deltas[index]);
  std::ranges::fill(std::span(deltas).subspan(count), minimum);
  AppendZigzagInteger(output, minimum);
  const size_t widths_offset = output.size();
  output.append(kMiniblockCount, '\0');
  for (size_t index = 0; index * kMiniblockSize < count; ++index) {
    const auto miniblock = std::span(deltas).subspan(index * kMiniblockSize, kMiniblockSize);
    uint64_t used_bits = 0;
    for (const int64_t delta : miniblock)
      used_bits |= static_cast<uint64_t>(delta) - static_cast<uint64_t>(minimum);
    output[widths_offset + index] = static_cast<char>(std::bit_width(used_bits));
    AppendBits(output, miniblock, minimum, std::bit_width(used_bits));
  }
}

}  // namespace

void AppendRunLengthHybrid(std::string& output, std::span<const int64_t> values, size_t width) {
  size_t first_unwritten = 0;
  for (size_t begin = 0; begin < values.size();) {
    size_t end = begin + 1;
    while (end < values.size() && values[end] == values[begin]) ++end;
    if (end - begin < kMinRunLength) {
      begin += kGroupSize;
      continue;
    }
    AppendPackedGroups(output, values.subspan(first_unwritten, begin - first_unwritten), width);
    AppendVarint(output, (end - begin) << 1);
    AppendBits(output, values.subspan(begin, 1), 0, width);
    first_unwritten = begin = end;
  }
  AppendPackedGroups(output, values.subspan(first_unwritten), width);
}

void AppendDeltaBinaryPacked(std::string& output, std::span<const int64_t> values, bool is_int32) {
  const int unused_bit_count = is_int32 ? 32 : 0;
  const auto subtract = [&](uint64_t left, uint64_t right) {
    return static_cast<int64_t>((left - right) << unused_bit_count) >> unused_bit_count;
  };
  AppendVarint(output, kBlockSize);
  AppendVarint(output, kMiniblockCount);
  AppendVarint(output, values.size());
  AppendZigzagInteger(output, values.empty() ? 0 : subtract(values[0], 0));
  std::array<int64_t, kBlockSize> deltas{};
  for (size_t begin = 1; begin < values.size(); begin += kBlockSize) {
    const size_t count = std::min(kBlockSize, values.size() - begin);
    for (size_t index = 0; index < count; ++index)
      deltas[index] = subtract(values[begin + index], values[begin + index - 1]);
    AppendDeltaBlock(output, deltas, count);
  }
}

}  // namespace tercet
