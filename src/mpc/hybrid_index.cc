#include "mpc/hybrid_index.h"

#include <algorithm>
#include <span>

#include "common/error.h"
#include "mpc/vectors/permutation.h"

namespace tercet {
namespace {

// digits[d][row] is the d-th most significant 64-bit limb of the row's key.
using KeyDigits = std::vector<std::vector<uint64_t>>;

struct SortEntry {
  uint64_t digit = 0;
  uint32_t row = 0;
  bool is_group_end = false;
};

KeyDigits ExtractDigits(const std::vector<std::vector<ClearColumn>>& parts) {
  KeyDigits digits;
  for (size_t column = 0; column < parts[0].size(); ++column) {
    const size_t bit_width = parts[0][column].bit_width;
    const size_t limb_count = parts[0][column].GetLimbCount();
    for (size_t limb = limb_count; limb-- > 0;) {
      const uint64_t mask = UINT64_MAX >> (64 - std::min<size_t>(64, bit_width - 64 * limb));
      std::vector<uint64_t>& digit = digits.emplace_back();
      for (const std::vector<ClearColumn>& part : parts) {
        Check(part.size() == parts[0].size() && part[column].bit_width == bit_width &&
                  part[column].row_count == part[0].row_count,
              "the parts of a hybrid index differ in their key columns");
        for (size_t row = 0; row < part[column].row_count; ++row) {
          digit.push_back(part[column].limbs[row * limb_count + limb] & mask);
        }
      }
    }
  }
  return digits;
}

// Sorts `entries`, which agree on the digits before `level` and ascend by row. Comparing one digit at a
// time keeps the sort in a compact array; runs of equal keys, such as padding, need no sort at all.
void SortEntries(const KeyDigits& digits, size_t level, std::span<SortEntry> entries) {
  if (entries.size() == 1 || level == digits.size()) {
    entries.back().is_group_end = true;
    return;
  }
  for (SortEntry& entry : entries) entry.digit = digits[level][entry.row];
  if (!std::ranges::is_sorted(entries, {}, &SortEntry::digit)) {
    std::ranges::stable_sort(entries, {}, &SortEntry::digit);
  }
  while (!entries.empty()) {
    const auto end = std::ranges::find_if(
        entries, [&](const SortEntry& entry) { return entry.digit != entries[0].digit; });
    SortEntries(digits, level + 1, {entries.begin(), end});
    entries = {end, entries.end()};
  }
}

}  // namespace

ClearIndex ComputeClearIndex(std::vector<std::vector<ClearColumn>> parts) {
  Check(!parts.empty() && !parts[0].empty(), "a hybrid index needs a part and a key column");
  const KeyDigits digits = ExtractDigits(parts);
  size_t row_count = 0;
  for (const std::vector<ClearColumn>& part : parts) row_count += part[0].row_count;
  Check(row_count > 0, "a hybrid index has no rows");
  std::vector<SortEntry> entries(row_count);
  for (uint32_t row = 0; row < row_count; ++row) entries[row].row = row;
  SortEntries(digits, 0, entries);

  ClearIndex index{ClearColumn::MakeZeros(row_count, GetIndexBitWidth(row_count)),
                   ClearColumn::MakeZeros(row_count, 1),
                   ClearColumn::MakeZeros(row_count, GetIndexBitWidth(row_count))};
  size_t next_end_row = 0;
  size_t next_other_row = std::ranges::count(entries, true, &SortEntry::is_group_end);
  for (size_t row = 0; row < row_count; ++row) {
    index.sort.limbs[row] = entries[row].row;
    index.is_group_end.limbs[row] = entries[row].is_group_end ? 1 : 0;
    index.compaction.limbs[entries[row].is_group_end ? next_end_row++ : next_other_row++] = row;
  }
  index.keys = std::move(parts);
  return index;
}

TileRouting RouteIndexTiles(const ClearIndex& index, const std::vector<size_t>& first_rows,
                            const TileLayout& layout) {
  std::vector<uint32_t> groups(index.sort.row_count);
  uint32_t group = 0;
  for (size_t row = 0; row < groups.size(); ++row) {
    groups[index.sort.limbs[row]] = group;
    if (index.is_group_end.limbs[row] != 0) ++group;
  }
  std::vector<uint32_t> selected_groups;
  for (size_t part = 0; part < first_rows.size(); ++part)
    std::ranges::copy(std::span(groups).subspan(first_rows[part], layout.row_counts.at(part)),
                      std::back_inserter(selected_groups));
  return RouteTiles(selected_groups, layout);
}

}  // namespace tercet
