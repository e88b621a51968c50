#include "secure/key_index.h"

#include <algorithm>
#include <bit>

#include "secure/equality_grouping.h"
#include "secure/equality_key.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Per row of the index: what a KeyTransfer saves for each value, and what building it costs.
constexpr size_t kWordsSavedByTransfer = 7;
constexpr size_t kRowIndexesPerTransfer = 22;

// Whether a KeyTransfer moves `value` between parts at less cost than the route through the group order.
bool IsTransferCheaper(const ProgramBuilder& builder, const Grouping& grouping, ValueId value) {
  if (grouping.GetScope() != RowScope::kPartition) return false;
  if (builder.GetKind(value) == ShareKind::kArithmetic) return true;
  // A party that knows the grouping moves its planes in cleartext, and one partition is not worth the rounds.
  const Shape shape = grouping.GetShape();
  return !builder.FindKnowingParty(grouping.GetGroupEnds()) && shape.partition_count > 1 &&
         kWordsSavedByTransfer * builder.GetBitWidth(value) >
             kRowIndexesPerTransfer * std::bit_width(shape.row_count);
}

// Whether the mask that spreading `value` needs outside `has_value` costs more than sharing a permutation.
bool IsGatherCheaper(Shape shape, const SecretValue& value, const Condition& has_value) {
  constexpr size_t kMinBitWidth = 12;
  return shape.partition_count > 1 && IsExactType(value.type) &&
         value.bounds.range.GetBitWidth() >= kMinBitWidth &&
         !GetMissingTerms(has_value, value.zero_unless).IsTrue();
}

void AssignKeyColumns(SecretTable& table) {
  for (Block& block : table.blocks) {
    for (size_t position = 0; position < table.key_columns.size(); ++position) {
      for (const ColumnId column : table.key_columns[position])
        block.columns[column] = table.index->GetKey(block.space, position);
    }
  }
}

}  // namespace

KeyIndex::KeyIndex(ProgramBuilder& builder, const std::vector<Block>& keys, const Grouping& grouping,
                   std::string name, uint64_t keys_per_hash, std::optional<ValueId> series_numbers,
                   TileSupplier tile_supplier)
    : builder_(&builder),
      grouping_(grouping),
      name_(std::move(name)),
      keys_per_hash_(keys_per_hash),
      series_numbers_(series_numbers),
      tile_supplier_(std::move(tile_supplier)),
      spaces_(keys) {
  spaces_.push_back(MapRows(builder, keys, grouping_.GetShape(), [&](const std::vector<ValueId>& values) {
    return grouping_.TakeLast(grouping_.Sort(ConcatenateRows(builder, values)));
  }));
}

size_t KeyIndex::GetFirstRow(size_t part) const {
  size_t row = 0;
  for (size_t earlier = 0; earlier < part; ++earlier) row += GetShape(earlier).row_count;
  return row;
}

ValueId KeyIndex::SumByKey(const std::vector<ValueId>& values, const std::vector<size_t>& spaces) const {
  std::vector<std::vector<ValueId>> addends(GetGroupSpace() + 1);
  for (size_t index = 0; index < values.size(); ++index) addends[spaces[index]].push_back(values[index]);
  if (addends.back().size() == values.size()) return AddVectors(*builder_, values);
  std::vector<RowSegment> segments;
  std::set<size_t> parts;
  for (size_t part = 0; part < GetGroupSpace(); ++part) {
    segments.push_back({.count = GetShape(part).row_count});
    if (addends[part].empty()) continue;
    segments.back().source = AddVectors(*builder_, addends[part]);
    parts.insert(part);
  }
  const ValueId sum = grouping_.SumGroups(grouping_.Sort(builder_->AddRows(segments)));
  if (IsTransferCheaper(*builder_, grouping_, sum)) {
    std::erase_if(segments, [](const RowSegment& segment) { return !segment.source; });
    part_sums_.try_emplace(sum, PartSum{parts, builder_->AddRows(segments), grouping_.IsGroup()});
  }
  addends.back().push_back(sum);
  return AddVectors(*builder_, addends.back());
}

void KeyIndex::DeclareZeroUnless(ValueId sum, const Condition& condition) const {
  if (const auto found = part_sums_.find(sum); found != part_sums_.end())
    found->second.zero_unless = Conjoin(found->second.zero_unless, condition);
}

const KeyTransfer& KeyIndex::GetTransfer(const std::set<size_t>& sources,
                                         const std::set<size_t>& targets) const {
  std::vector<size_t> row_counts(GetGroupSpace());
  for (size_t part = 0; part < row_counts.size(); ++part) row_counts[part] = GetShape(part).row_count;
  return transfers_.try_emplace({sources, targets}, *builder_, grouping_, row_counts, sources, targets)
      .first->second;
}

bool KeyIndex::IsKnownWithDistinctKeys() const {
  return grouping_.GetScope() == RowScope::kPartition && grouping_.GetMaxGroupSize() <= GetGroupSpace() &&
         builder_->FindKnowingParty(grouping_.Unsort(grouping_.GetGroupEnds()));
}

TilePermutations KeyIndex::RequestTilePermutations(std::vector<size_t> parts,
                                                   const TileLayout& layout) const {
  if (parent_) {
    for (size_t& part : parts) part = parent_parts_.at(part);
    return parent_->RequestTilePermutations(std::move(parts), layout);
  }
  std::vector<size_t> first_rows(parts.size());
  std::ranges::transform(parts, first_rows.begin(), [&](size_t part) { return GetFirstRow(part); });
  return tile_supplier_(first_rows, layout);
}

// The permutation derives from row numbers, which the knowing party moves in cleartext.
ValueId KeyIndex::GatherGroups(ValueId group_value, size_t part) const {
  ProgramBuilder& builder = *builder_;
  const Shape shape = grouping_.GetShape();
  const size_t start = GetFirstRow(part);
  const size_t row_count = GetShape(part).row_count;
  const ValueId ones = builder.AddConstant(ShareKind::kArithmetic, shape, {1});
  const ValueId marks =
      builder.AddRows({{.count = start}, {ones, row_count}, {.count = shape.row_count - start - row_count}});
  const RowOperations groups(builder, shape);
  const Condition has_row = Conjoin(
      grouping_.IsGroup(), groups.TestNonzero(grouping_.SumGroups(grouping_.Sort(marks)), {0, row_count}));
  const ValueId by_key =
      builder.AddPermute(BuildCompaction(builder, groups.GetBit(has_row)), builder.AddRowIndexProduct(ones));
  const Grouping own = grouping_.SelectRows({{.count = row_count, .start = start}}, 1);
  const ValueId own_sources = own.Unsort(builder.AddPermute(BuildCompaction(builder, own.GetGroupEnds()),
                                                            SliceRows(builder, by_key, 0, row_count), true));
  const ValueId sources =
      builder.AddRows({{own_sources, row_count}, {by_key, shape.row_count - row_count, row_count}});
  return SliceRows(builder, builder.AddPermute(builder.AddPlacement(sources), group_value, true), 0,
                   row_count);
}

Block KeyIndex::SpreadToPart(const Block& groups, size_t space, const std::set<size_t>& target_parts) const {
  const size_t start = GetFirstRow(space);
  const RowMap spread = [&](const std::vector<ValueId>& values) {
    const ValueId all_parts = grouping_.Unsort(grouping_.SpreadGroups(values.front()));
    return SliceRows(*builder_, all_parts, start, GetShape(space).row_count);
  };
  Block result = SumExclusiveRows(*builder_, {groups}, GetShape(space), spread, true);
  result.space = space;
  for (auto& [column, value] : result.columns) {
    const SecretValue& source = groups.columns.at(column);
    const Condition has_value = Conjoin(groups.is_valid, source.not_null);
    const bool gathers = target_parts.size() == 1 && IsGatherCheaper(groups.shape, source, has_value) &&
                         IsKnownWithDistinctKeys();
    for (const auto form : {&SecretValue::arithmetic, &SecretValue::bits}) {
      if (!(source.*form) || !(value.*form)) continue;
      const ValueId vector = *(source.*form);
      if (form == &SecretValue::bits && builder_->GetBitWidth(*value.bits) != builder_->GetBitWidth(vector))
        continue;
      if (const auto sum = part_sums_.find(vector); sum != part_sums_.end()) {
        value.*form = GetTransfer(sum->second.parts, target_parts).SumIntoParts(sum->second.rows, {space});
        if (!GetMissingTerms(has_value, sum->second.zero_unless).IsTrue()) value.zero_unless = {};
      } else if (gathers && !builder_->FindKnowingParty(vector)) {
        value.*form = GatherGroups(vector, space);
        value.zero_unless = {};
      }
    }
  }
  return result;
}

std::shared_ptr<const KeyIndex> KeyIndex::SelectParts(const std::set<size_t>& parts) const {
  if (std::shared_ptr<const KeyIndex> existing = children_[parts].lock()) return existing;
  std::vector<Block> keys;
  std::vector<RowSegment> segments;
  for (size_t part = 0, start = 0; part < GetGroupSpace(); start += GetShape(part++).row_count) {
    if (!parts.contains(part)) continue;
    keys.push_back(spaces_[part]);
    segments.push_back({.count = GetShape(part).row_count, .start = start});
  }
  const auto child = std::make_shared<KeyIndex>(*builder_, keys, grouping_.SelectRows(segments, parts.size()),
                                                name_, keys_per_hash_);
  child->parent_ = shared_from_this();
  child->parent_parts_.assign(parts.begin(), parts.end());
  children_[parts] = child;
  return child;
}

std::shared_ptr<const KeyIndex> KeyIndex::ReplaceParts(const Block& keys) const {
  const ValueId is_group_end = RowOperations(*builder_, keys.shape).GetBit({});
  const Grouping grouping(*builder_, std::nullopt, is_group_end, BuildCompaction(*builder_, is_group_end), 1);
  const auto index =
      std::make_shared<KeyIndex>(*builder_, std::vector{keys}, grouping, name_, keys_per_hash_);
  index->has_sorted_parts_ = false;
  return index;
}

// Both indexes order their groups alike, and each group of this one has one last row.
ValueId KeyIndex::BuildParentCompaction() const {
  const ValueId is_group_end = grouping_.Unsort(grouping_.GetGroupEnds());
  std::vector<ValueId> marks;
  for (size_t part = 0, start = 0; part < GetGroupSpace(); start += GetShape(part++).row_count)
    marks.push_back(SliceRows(*builder_, is_group_end, start, GetShape(part).row_count));
  return BuildCompaction(*builder_, parent_->SumByKey(marks, parent_parts_));
}

Block KeyIndex::SelectParentGroups(const Block& groups) const {
  const Shape shape = grouping_.GetShape();
  const ValueId compaction = BuildParentCompaction();
  Block result = MapRows(*builder_, {groups}, shape, [&](const std::vector<ValueId>& values) {
    return SliceRows(*builder_, builder_->AddPermute(compaction, values.front()), 0, shape.row_count);
  });
  result.is_valid = Conjoin(result.is_valid, grouping_.IsGroup());
  result.space = GetGroupSpace();
  return result;
}

Block KeyIndex::MoveToParent(const Block& block) const {
  Block result = block;
  if (block.space != GetGroupSpace()) {
    result.space = parent_parts_.at(block.space);
    return result;
  }
  const Shape shape = parent_->grouping_.GetShape();
  const ValueId compaction = BuildParentCompaction();
  result.is_valid = Conjoin(block.is_valid, grouping_.IsGroup());
  const Condition is_valid = result.is_valid;
  result = MapRows(*builder_, {result}, shape, [&](const std::vector<ValueId>& values) {
    return builder_->AddPermute(compaction, PadRows(*builder_, values.front(), shape.row_count), true);
  });
  result.space = parent_->GetGroupSpace();
  for (const auto& [column, value] : result.columns) {
    const SecretValue& source = block.columns.at(column);
    const auto sum = source.arithmetic ? part_sums_.find(*source.arithmetic) : part_sums_.end();
    if (sum == part_sums_.end()) continue;
    PartSum& moved = parent_->part_sums_[value.arithmetic.value()];
    moved.rows = sum->second.rows;
    for (const size_t part : sum->second.parts) moved.parts.insert(parent_parts_[part]);
    if (GetMissingTerms(Conjoin(is_valid, source.not_null), sum->second.zero_unless).IsTrue())
      moved.zero_unless = Conjoin(result.is_valid, value.not_null);
  }
  return result;
}

SecretValue KeyIndex::SortParts(const std::vector<std::optional<SecretValue>>& part_values,
                                const SqlType& type) const {
  std::vector<Block> parts;
  parts.reserve(part_values.size());
  for (size_t part = 0; part < part_values.size(); ++part) {
    parts.push_back(
        {.shape = GetShape(part), .columns = {{0, part_values[part].value_or(MakeConstantValue({}, type))}}});
  }
  const RowMap sort = [&](const std::vector<ValueId>& values) {
    return grouping_.Sort(ConcatenateRows(*builder_, values));
  };
  return MapRows(*builder_, parts, grouping_.GetShape(), sort).columns.at(0);
}

bool SecretTable::IsKeyedWithin(const ColumnSet& columns) const {
  return index != nullptr && std::ranges::all_of(key_columns, [&](const ColumnSet& aliases) {
           return std::ranges::any_of(aliases, [&](ColumnId column) { return columns.contains(column); });
         });
}

SecretTable NarrowIndex(SecretTable table) {
  std::set<size_t> parts;
  for (const Block& block : table.blocks) parts.insert(block.space);
  table.index = table.index->SelectParts(parts);
  for (Block& block : table.blocks) block.space = std::distance(parts.begin(), parts.find(block.space));
  return table;
}

bool IsNarrowIndexSmaller(const SecretTable& table) {
  std::set<size_t> spaces;
  size_t row_count = 0;
  for (const Block& block : table.blocks)
    row_count += spaces.insert(block.space).second ? block.shape.row_count : 0;
  return spaces.size() > 1 && 4 * row_count <= 3 * table.index->GetGrouping().GetShape().row_count;
}

SecretTable MoveToRootIndex(SecretTable table) {
  while (table.index && table.index->GetParent()) {
    const std::shared_ptr<const KeyIndex> child = table.index;
    table.index = child->GetParent();
    for (Block& block : table.blocks) {
      block = child->MoveToParent(block);
    }
    AssignKeyColumns(table);
  }
  return table;
}

bool AreGroupsOfSiblingIndexes(const SecretTable& first, const SecretTable& second) {
  const auto has_only_groups = [](const SecretTable& table) {
    return table.index && table.index->GetParent() && HasOneSpace(table.blocks) &&
           table.blocks.front().space == table.index->GetGroupSpace();
  };
  return has_only_groups(first) && has_only_groups(second) && first.index != second.index &&
         first.index->GetParent() == second.index->GetParent();
}

SecretTable MoveToSiblingIndex(SecretTable table, std::shared_ptr<const KeyIndex> sibling) {
  for (Block& block : table.blocks) block = sibling->SelectParentGroups(table.index->MoveToParent(block));
  table.index = std::move(sibling);
  AssignKeyColumns(table);
  return table;
}

void MoveToCommonIndex(std::span<SecretTable> tables) {
  std::set<const KeyIndex*> indexes;
  std::set<const KeyIndex*> roots;
  for (const SecretTable& table : tables) {
    const KeyIndex* index = *indexes.insert(table.index.get()).first;
    while (index != nullptr && index->GetParent()) index = index->GetParent().get();
    roots.insert(index);
  }
  if (indexes.size() == 1 || roots.size() > 1) return;
  for (SecretTable& table : tables) table = MoveToRootIndex(table);
}

bool SecretTable::HasSeriesWithin(const ColumnSet& columns) const {
  return index != nullptr && index->GetSeriesNumbers() &&
         std::ranges::find_first_of(columns, key_columns.front()) != columns.end();
}

std::shared_ptr<const KeyIndex> BuildObliviousIndex(const SecureContext& context,
                                                    const std::vector<Block>& keys,
                                                    std::optional<size_t> max_group_size, std::string name,
                                                    RowScope scope) {
  ProgramBuilder& builder = context.GetBuilder();
  const Block all_keys = ConcatenateBlocks(builder, keys);
  std::vector<ColumnId> columns;
  columns.reserve(all_keys.columns.size());
  for (const auto& [column, value] : all_keys.columns) columns.push_back(column);
  const Grouping grouping = GroupByEquality(builder, BuildEqualityKey(context, all_keys, columns, scope),
                                            {context.GetHashSeed(), scope, max_group_size});
  return std::make_shared<const KeyIndex>(builder, keys, grouping, std::move(name));
}

}  // namespace tercet
