#include "mpc/kernels/group_routing.h"

#include <xxhash.h>

#include <algorithm>
#include <span>

namespace tercet {
namespace {

// Makes the hash of a group independent of the hash that assigns rows to partitions.
constexpr uint64_t kSeedOffset = 0x9e3779b97f4a7c15;
constexpr uint32_t kUnassignedRow = UINT32_MAX;

// An input row that belongs to a group. Ascending hashes have ascending cells.
struct GroupMember {
  uint64_t hash = 0;
  std::string_view key;
  uint32_t row = 0;

  auto operator<=>(const GroupMember&) const = default;
  size_t GetCell(size_t cell_count) const {
    return static_cast<size_t>((static_cast<unsigned __int128>(hash) * cell_count) >> 64);
  }
};

std::vector<GroupMember> SortMembers(const std::vector<std::string_view>& keys, uint64_t seed) {
  std::vector<GroupMember> members;
  for (uint32_t row = 0; row < keys.size(); ++row) {
    const std::string_view key = keys[row];
    if (!key.empty())
      members.push_back({XXH3_64bits_withSeed(key.data(), key.size(), seed + kSeedOffset), key, row});
  }
  std::ranges::sort(members);
  return members;
}

// Fills the entries that are kUnassignedRow with the rows that no entry names.
void CompletePermutation(Permutation& permutation) {
  std::vector<bool> is_used(permutation.size());
  for (const uint32_t row : permutation) {
    if (row != kUnassignedRow) is_used[row] = true;
  }
  uint32_t unused_row = 0;
  for (uint32_t& row : permutation) {
    if (row != kUnassignedRow) continue;
    while (is_used[unused_row]) ++unused_row;
    row = unused_row++;
  }
}

class RoutingBuilder {
 public:
  RoutingBuilder(size_t input_rows, const RoutingCells& cells) : input_rows_(input_rows), cells_(cells) {
    routing_.sort.assign(input_rows + cells.CountSeparators(), kUnassignedRow);
    routing_.is_group_end.assign(routing_.sort.size(), 1);
    routing_.compaction.assign(std::max(routing_.sort.size(), cells.CountOutputRows()), kUnassignedRow);
  }

  // Appends the next cell, whose sorted rows are `members`.
  void AppendCell(std::span<const GroupMember> members) {
    const size_t cell = routing_.cells.size();
    const size_t capacity = cells_.cell_rows - (cells_.has_separators ? 1 : 0);
    std::vector<uint32_t>& groups = routing_.cells.emplace_back();
    size_t index = 0;
    for (; index < members.size() && groups.size() < capacity; ++index) {
      const GroupMember& member = members[index];
      if (index + 1 < members.size() && members[index + 1].key == member.key) {
        routing_.is_group_end[sorted_count_] = 0;
        routing_.sort[sorted_count_++] = member.row;
      } else {
        AppendGroupEnd(member.row, cell * cells_.cell_rows + groups.size());
        groups.push_back(member.row);
      }
    }
    routing_.has_overflow |= index < members.size();
    if (cells_.has_separators) AppendGroupEnd(input_rows_ + cell, cell * cells_.cell_rows + capacity);
  }

  GroupRouting Finish() && {
    CompletePermutation(routing_.sort);
    CompletePermutation(routing_.compaction);
    return std::move(routing_);
  }

 private:
  void AppendGroupEnd(size_t input_row, size_t output_row) {
    routing_.compaction[output_row] = sorted_count_;
    routing_.sort[sorted_count_++] = input_row;
  }

  size_t input_rows_;
  RoutingCells cells_;
  GroupRouting routing_;
  size_t sorted_count_ = 0;
};

}  // namespace

GroupRouting RouteGroups(const std::vector<std::string_view>& keys, const RoutingCells& cells) {
  const std::vector<GroupMember> members = SortMembers(keys, cells.seed);
  RoutingBuilder builder(keys.size(), cells);
  auto cell_start = members.begin();
  for (size_t cell = 0; cell < cells.cell_count; ++cell) {
    const auto cell_end = std::partition_point(cell_start, members.end(), [&](const GroupMember& member) {
      return member.GetCell(cells.cell_count) == cell;
    });
    builder.AppendCell({cell_start, cell_end});
    cell_start = cell_end;
  }
  return std::move(builder).Finish();
}

}  // namespace tercet
