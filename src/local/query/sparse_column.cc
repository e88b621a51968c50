#include "local/query/sparse_column.h"

#include <vector>

namespace tercet {
namespace {

constexpr uint64_t kNoRecord = UINT64_MAX;
// With fewer rows per record, a table of all rows sorts faster than comparisons.
constexpr uint64_t kMaxRowsPerRecord = 32;

// An entry has a row index in its high half, and the index of its record in the low half.
void SortEntries(std::vector<uint64_t>& entries) {
  if (std::ranges::is_sorted(entries)) return;
  const uint64_t row_count = (std::ranges::max(entries) >> 32) + 1;
  if (row_count > kMaxRowsPerRecord * entries.size()) {
    std::ranges::sort(entries);
    return;
  }
  std::vector<uint64_t> by_row(row_count, kNoRecord);
  for (const uint64_t entry : entries) by_row[entry >> 32] = entry;
  std::erase(by_row, kNoRecord);
  entries = std::move(by_row);
}

}  // namespace

std::string PackSparseColumn(std::string_view column, size_t byte_width) {
  const size_t record_size = sizeof(uint32_t) + byte_width;
  std::vector<uint64_t> entries(column.size() / record_size);
  for (size_t record = 0; record < entries.size(); ++record)
    entries[record] = uint64_t{DecodeFixed<uint32_t>(&column[record * record_size])} << 32 | record;
  SortEntries(entries);
  std::string packed;
  uint64_t previous_row = 0;
  std::string_view previous_value;
  for (const uint64_t entry : entries) {
    const std::string_view value =
        column.substr(static_cast<uint32_t>(entry) * record_size + sizeof(uint32_t), byte_width);
    const bool is_repeated = value == previous_value;
    AppendVarint(packed, 2 * ((entry >> 32) - previous_row) + (is_repeated ? 1 : 0));
    previous_row = entry >> 32;
    previous_value = value;
    if (is_repeated) continue;
    const std::string_view bytes = value.substr(0, value.find_last_not_of('\0') + 1);
    AppendVarint(packed, bytes.size());
    packed.append(bytes);
  }
  return packed;
}

}  // namespace tercet
