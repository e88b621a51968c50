#include "local/query/grouping_partition.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "common/encoding.h"
#include "local/query/relation_errors.h"
#include "mpc/vectors/group_routing.h"

namespace tercet {
namespace {

using Kind = GroupingInput::Kind;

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
  return fmt::format("grouping/{}/{}", static_cast<int>(kind), key);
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

Bundle WriteRouting(const GroupRouting& routing) {
  if (routing.has_overflow) spdlog::warn("event=grouping_overflow");
  Bundle bundle;
  RelationErrors().WriteSection(bundle);
  WritePermutation(bundle, Kind::kSort, routing.sort);
  WritePermutation(bundle, Kind::kCompaction, routing.compaction);
  WriteColumn(bundle, Kind::kIsGroupEnd, 0, 1,
              std::string(routing.is_group_end.begin(), routing.is_group_end.end()));
  WriteColumn(bundle, Kind::kOverflow, 0, 1, std::string(1, routing.has_overflow ? 1 : 0));
  return bundle;
}

std::string ConcatenateKeys(const std::vector<std::string_view>& keys, const std::vector<uint32_t>& rows) {
  std::string result;
  for (const uint32_t row : rows) result += keys[row];
  return result;
}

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
  const size_t subpartition_count = plan.layouts[grouping.target].shape.partition_count;
  const size_t key_size = GetKeySize(plan, grouping);
  std::string keys;
  std::vector<bool> has_group;
  for (size_t part = 0; part < parts.size(); ++part) {
    keys += ReadKeys(plan, grouping, grouping.parts[part], parts[part]);
    std::ranges::copy(ReadFilters(plan, grouping.parts[part], parts[part]), std::back_inserter(has_group));
  }
  std::vector<std::string_view> row_keys(has_group.size());
  for (size_t row = 0; row < row_keys.size(); ++row) {
    if (has_group[row]) row_keys[row] = std::string_view(keys).substr(row * key_size, key_size);
  }
  const GroupRouting routing =
      RouteGroups(row_keys, {plan.hash_seed, subpartition_count, grouping.subpartition_rows, true});
  GroupingSource source{.bundle = WriteRouting(routing)};
  for (const std::vector<uint32_t>& rows : routing.subpartitions)
    source.subpartitions.push_back(ConcatenateKeys(row_keys, rows));
  return source;
}

Bundle BuildGroupingTarget(const BatchPlan& plan, const std::vector<const OwnerGrouping*>& groupings,
                           const std::vector<std::string_view>& subpartitions) {
  const OwnerGrouping& grouping = *groupings.front();
  const size_t capacity = plan.layouts[grouping.target].shape.row_count;
  const size_t key_size = GetKeySize(plan, grouping);
  std::vector<std::string_view> row_keys;
  size_t subpartition_index = 0;
  for (const OwnerGrouping* source : groupings) {
    for (size_t partition = 0; partition < plan.layouts[source->source].shape.partition_count; ++partition) {
      const std::string_view subpartition = subpartitions.at(subpartition_index++);
      for (size_t row = 0; row < source->subpartition_rows; ++row)
        row_keys.push_back(subpartition.substr(std::min(row * key_size, subpartition.size()), key_size));
    }
  }
  const GroupRouting routing = RouteGroups(row_keys, {plan.hash_seed, 1, capacity});
  Bundle bundle = WriteRouting(routing);
  std::string keys = ConcatenateKeys(row_keys, routing.subpartitions.front());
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

std::string GetGroupingSection(const GroupingInput& input) { return GetSectionName(input.kind, input.key); }

ClearColumn ReadGroupingInput(const Bundle& bundle, const GroupingInput& input, size_t bit_width) {
  BinaryReader reader(GetSection(bundle, GetGroupingSection(input)));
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
