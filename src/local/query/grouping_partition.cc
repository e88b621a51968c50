#include "local/query/grouping_partition.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <format>
#include <span>

#include "local/binary_format.h"
#include "local/query/relation_errors.h"
#include "mpc/kernels/permutation.h"

namespace tercet {
namespace {

using Kind = GroupingInput::Kind;

// Makes the hash of a group independent of the hash that assigns rows to source partitions.
constexpr uint64_t kGroupSeedOffset = 0x9e3779b97f4a7c15;
constexpr uint32_t kUnassignedRow = UINT32_MAX;

// An input row that belongs to a group. Ascending hashes have ascending target partitions.
struct GroupMember {
  uint64_t hash = 0;
  std::string_view key;  // the two's-complement bytes of each key column, least significant first
  uint32_t row = 0;

  auto operator<=>(const GroupMember&) const = default;
};

GroupMember MakeMember(const BatchPlan& plan, std::string_view key, size_t row) {
  return {XXH3_64bits_withSeed(key.data(), key.size(), plan.hash_seed + kGroupSeedOffset), key,
          static_cast<uint32_t>(row)};
}

size_t GetTargetPartition(const GroupMember& member, size_t partition_count) {
  return static_cast<size_t>((static_cast<unsigned __int128>(member.hash) * partition_count) >> 64);
}

// The bytes of each key column, with room for a sign bit.
std::vector<size_t> GetKeyByteWidths(const BatchPlan& plan, const OwnerGrouping& grouping) {
  std::vector<size_t> byte_widths;
  for (const size_t input_id : grouping.parts.front().keys) {
    const auto& input = std::get<ColumnInput>(plan.inputs[input_id]);
    byte_widths.push_back(GetEncodedRange(input.value->type, input.bounds).GetBitWidth() / 8 + 1);
  }
  return byte_widths;
}

size_t GetKeySize(const BatchPlan& plan, const OwnerGrouping& grouping) {
  size_t key_size = 0;
  for (const size_t byte_width : GetKeyByteWidths(plan, grouping)) key_size += byte_width;
  return key_size;
}

std::string GetSectionName(Kind kind, size_t key) {
  return std::format("grouping/{}/{}", static_cast<int>(kind), key);
}

// A section is the byte width, then the two's-complement bytes of each row.
void WriteColumn(Bundle& bundle, Kind kind, size_t key, size_t byte_width, std::string_view values) {
  std::string content;
  AppendInteger(content, byte_width);
  AppendString(content, values);
  bundle.emplace(GetSectionName(kind, key), std::move(content));
}

void WritePermutation(Bundle& bundle, Kind kind, const Permutation& permutation) {
  WriteColumn(bundle, kind, 0, sizeof(uint32_t),
              {reinterpret_cast<const char*>(permutation.data()), permutation.size() * sizeof(uint32_t)});
}

// Fills the entries that are kUnassignedRow with the rows that no entry names.
Permutation CompletePermutation(Permutation permutation) {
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
  return permutation;
}

// Lists the sorted rows of one partition, and the output rows to which the group ends move.
class RoutingBuilder {
 public:
  RoutingBuilder(size_t input_rows, size_t output_rows)
      : sort_(input_rows, kUnassignedRow),
        is_group_end_(input_rows, 1),
        compaction_(std::max(input_rows, output_rows), kUnassignedRow) {}

  // Appends the sorted `members`, whose groups take up to `capacity` output rows from `first_output_row` on.
  // Returns the keys of those groups, concatenated.
  std::string AppendGroups(std::span<const GroupMember> members, size_t first_output_row, size_t capacity) {
    std::string keys;
    size_t group_count = 0;
    for (size_t index = 0; index < members.size(); ++index) {
      if (group_count == capacity) {
        spdlog::warn("the groups of a partition or cell exceed its capacity of {}", capacity);
        has_overflow_ = true;
        break;
      }
      const GroupMember& member = members[index];
      if (index + 1 < members.size() && members[index + 1].key == member.key) {
        is_group_end_[sorted_count_] = 0;
        sort_[sorted_count_++] = member.row;
      } else {
        AppendGroupEnd(member.row, first_output_row + group_count++);
        keys += member.key;
      }
    }
    return keys;
  }

  void AppendGroupEnd(size_t input_row, size_t output_row) {
    compaction_[output_row] = sorted_count_;
    sort_[sorted_count_++] = input_row;
  }

  Bundle BuildBundle() && {
    Bundle bundle;
    RelationErrors().WriteSection(bundle);
    WritePermutation(bundle, Kind::kSort, CompletePermutation(std::move(sort_)));
    WritePermutation(bundle, Kind::kCompaction, CompletePermutation(std::move(compaction_)));
    WriteColumn(bundle, Kind::kIsGroupEnd, 0, 1, is_group_end_);
    WriteColumn(bundle, Kind::kOverflow, 0, 1, std::string(1, has_overflow_ ? 1 : 0));
    return bundle;
  }

 private:
  Permutation sort_;
  std::string is_group_end_;
  Permutation compaction_;
  size_t sorted_count_ = 0;
  bool has_overflow_ = false;
};

// The keys of all rows of `part`, concatenated.
std::string ReadKeys(const BatchPlan& plan, const OwnerGrouping& grouping, const OwnerGrouping::Part& part,
                     const LayoutPartition& rows) {
  const std::vector<size_t> byte_widths = GetKeyByteWidths(plan, grouping);
  const size_t key_size = GetKeySize(plan, grouping);
  std::string keys(plan.layouts[part.layout].shape.row_count * key_size, '\0');
  size_t offset = 0;
  for (size_t key = 0; key < byte_widths.size(); offset += byte_widths[key++]) {
    const ClearColumn column = rows.GetInput(part.keys[key], 8 * byte_widths[key]);
    for (size_t row = 0; row < column.row_count; ++row)
      std::memcpy(&keys[row * key_size + offset], &column.limbs[row * column.GetLimbCount()],
                  byte_widths[key]);
  }
  return keys;
}

// For each row of `part`, whether it passes all filters.
std::vector<bool> ReadFilters(const BatchPlan& plan, const OwnerGrouping::Part& part,
                              const LayoutPartition& rows) {
  std::vector<bool> passes(plan.layouts[part.layout].shape.row_count, true);
  for (const size_t input_id : part.filters) {
    const ClearColumn filter = rows.GetInput(input_id, 1);
    for (size_t row = 0; row < passes.size(); ++row) passes[row] = passes[row] && filter.limbs[row] != 0;
  }
  return passes;
}

}  // namespace

GroupingSource BuildGroupingSource(const BatchPlan& plan, const OwnerGrouping& grouping,
                                   const std::vector<LayoutPartition>& parts) {
  const size_t cell_count = plan.layouts[grouping.target].shape.partition_count;
  const size_t key_size = GetKeySize(plan, grouping);
  std::string keys;
  std::vector<bool> has_group;
  for (size_t part = 0; part < parts.size(); ++part) {
    keys += ReadKeys(plan, grouping, grouping.parts[part], parts[part]);
    std::ranges::copy(ReadFilters(plan, grouping.parts[part], parts[part]), std::back_inserter(has_group));
  }
  const size_t row_count = has_group.size();
  std::vector<GroupMember> members;
  for (size_t row = 0; row < row_count; ++row) {
    if (has_group[row])
      members.push_back(MakeMember(plan, std::string_view(keys).substr(row * key_size, key_size), row));
  }
  std::ranges::sort(members);

  GroupingSource source;
  RoutingBuilder routing(row_count + cell_count, cell_count * grouping.cell_rows);
  auto cell_start = members.begin();
  for (size_t cell = 0; cell < cell_count; ++cell) {
    const auto cell_end = std::partition_point(cell_start, members.end(), [&](const GroupMember& member) {
      return GetTargetPartition(member, cell_count) == cell;
    });
    source.cells.push_back(
        routing.AppendGroups({cell_start, cell_end}, cell * grouping.cell_rows, grouping.cell_rows - 1));
    routing.AppendGroupEnd(row_count + cell, (cell + 1) * grouping.cell_rows - 1);
    cell_start = cell_end;
  }
  source.bundle = std::move(routing).BuildBundle();
  return source;
}

Bundle BuildGroupingTarget(const BatchPlan& plan, const std::vector<const OwnerGrouping*>& groupings,
                           const std::vector<std::string_view>& cells) {
  const OwnerGrouping& grouping = *groupings.front();
  const size_t capacity = plan.layouts[grouping.target].shape.row_count;
  const size_t key_size = GetKeySize(plan, grouping);
  std::vector<GroupMember> members;
  size_t first_row = 0;
  size_t cell_index = 0;
  for (const OwnerGrouping* source : groupings) {
    for (size_t partition = 0; partition < plan.layouts[source->source].shape.partition_count; ++partition) {
      const std::string_view cell = cells.at(cell_index++);
      for (size_t row = 0; row < cell.size() / key_size; ++row)
        members.push_back(MakeMember(plan, cell.substr(row * key_size, key_size), first_row + row));
      first_row += source->cell_rows;
    }
  }
  std::ranges::sort(members);

  RoutingBuilder routing(first_row, capacity);
  std::string keys = routing.AppendGroups(members, 0, capacity);
  Bundle bundle = std::move(routing).BuildBundle();
  std::string is_group(keys.size() / key_size, 1);
  is_group.resize(capacity);
  WriteColumn(bundle, Kind::kIsGroup, 0, 1, is_group);
  keys.resize(capacity * key_size);
  const std::vector<size_t> byte_widths = GetKeyByteWidths(plan, grouping);
  size_t offset = 0;
  for (size_t key = 0; key < byte_widths.size(); offset += byte_widths[key++]) {
    std::string values;
    for (size_t row = 0; row < capacity; ++row)
      values.append(keys, row * key_size + offset, byte_widths[key]);
    WriteColumn(bundle, Kind::kKey, key, byte_widths[key], values);
  }
  return bundle;
}

ClearColumn ReadGroupingInput(const Bundle& bundle, const GroupingInput& input, size_t bit_width) {
  BinaryReader reader(GetSection(bundle, GetSectionName(input.kind, input.key)));
  const size_t byte_width = reader.ReadInteger();
  const std::string_view values = reader.ReadString();
  ClearColumn column = ClearColumn::MakeZeros(values.size() / byte_width, bit_width);
  for (size_t row = 0; row < column.row_count; ++row) {
    const std::string_view value = values.substr(row * byte_width, byte_width);
    column.SetBytes(row, value, static_cast<signed char>(value.back()) < 0);
  }
  return column;
}

}  // namespace tercet
