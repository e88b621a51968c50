#include "mpc/vectors/group_routing.h"

#include <xxhash.h>

#include <algorithm>
#include <span>

namespace tercet {
namespace {

// Makes the hash of a group independent of the hash that assigns rows to partitions.
constexpr uint64_t kSeedOffset = 0x9e3779b97f4a7c15;
constexpr uint32_t kUnassignedRow = UINT32_MAX;

// An input row that belongs to a group. Ascending hashes have ascending subpartitions.
struct GroupMember {
  uint64_t hash = 0;
  std::string_view key;
  uint32_t row = 0;

  auto operator<=>(const GroupMember&) const = default;
  size_t GetSubpartition(size_t subpartition_count) const {
    return static_cast<size_t>((static_cast<unsigned __int128>(hash) * subpartition_count) >> 64);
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
  RoutingBuilder(size_t input_rows, const RoutingSubpartitions& subpartitions)
      : input_rows_(input_rows), subpartitions_(subpartitions) {
    routing_.sort.assign(input_rows + subpartitions.CountSeparators(), kUnassignedRow);
    routing_.is_group_end.assign(routing_.sort.size(), 1);
    routing_.compaction.assign(std::max(routing_.sort.size(), subpartitions.CountOutputRows()),
                               kUnassignedRow);
  }

  // Appends the next subpartition, whose sorted rows are `members`.
  void AppendSubpartition(std::span<const GroupMember> members) {
    const size_t subpartition = routing_.subpartitions.size();
    const size_t capacity = subpartitions_.subpartition_rows - (subpartitions_.has_separators ? 1 : 0);
    std::vector<uint32_t>& groups = routing_.subpartitions.emplace_back();
    size_t index = 0;
    for (; index < members.size() && groups.size() < capacity; ++index) {
      const GroupMember& member = members[index];
      if (index + 1 < members.size() && members[index + 1].key == member.key) {
        routing_.is_group_end[sorted_count_] = 0;
        routing_.sort[sorted_count_++] = member.row;
      } else {
        AppendGroupEnd(member.row, subpartition * subpartitions_.subpartition_rows + groups.size());
        groups.push_back(member.row);
      }
    }
    routing_.has_overflow |= index < members.size();
    if (subpartitions_.has_separators)
      AppendGroupEnd(input_rows_ + subpartition, subpartition * subpartitions_.subpartition_rows + capacity);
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
  RoutingSubpartitions subpartitions_;
  GroupRouting routing_;
  size_t sorted_count_ = 0;
};

}  // namespace

GroupRouting RouteGroups(const std::vector<std::string_view>& keys,
                         const RoutingSubpartitions& subpartitions) {
  const std::vector<GroupMember> members = SortMembers(keys, subpartitions.seed);
  RoutingBuilder builder(keys.size(), subpartitions);
  auto subpartition_start = members.begin();
  for (size_t subpartition = 0; subpartition < subpartitions.subpartition_count; ++subpartition) {
    const auto subpartition_end =
        std::partition_point(subpartition_start, members.end(), [&](const GroupMember& member) {
          return member.GetSubpartition(subpartitions.subpartition_count) == subpartition;
        });
    builder.AppendSubpartition({subpartition_start, subpartition_end});
    subpartition_start = subpartition_end;
  }
  return std::move(builder).Finish();
}

}  // namespace tercet
