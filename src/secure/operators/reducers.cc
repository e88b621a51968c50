#include "secure/operators/reducers.h"

#include <algorithm>
#include <span>

#include "secure/equality_grouping.h"
#include "secure/equality_key.h"
#include "secure/key_extremes.h"
#include "secure/row_existence.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Combines values of one shape row by row, in a balanced tree.
SecretValue CombineAll(Shape shape, std::span<const SecretValue> values, const Combiner& combine) {
  if (values.size() == 1) return values.front();
  const size_t half = values.size() / 2;
  const SecretValue earlier = CombineAll(shape, values.first(half), combine);
  return combine(shape, earlier, CombineAll(shape, values.subspan(half), combine));
}

class DenseReducer final : public Reducer {
 public:
  DenseReducer(const SecureContext& context, const std::vector<Block>& blocks,
               const std::vector<ColumnId>& columns)
      : context_(context),
        builder_(context.GetBuilder()),
        row_count_(CountRows(blocks)),
        columns_(columns),
        groups_(ListDenseGroups(builder_, blocks, columns)) {
    std::map<ColumnId, std::vector<SqlValue>> domains;
    for (const ColumnId column : columns)
      domains[column] = ListPossibleValues(UniteColumnBounds(blocks, column));
    for (const Block& block : blocks) {
      shapes_.push_back(block.shape);
      Block& keys = keys_.emplace_back(Block{block.shape, FindKeyCondition(block, columns)});
      for (const ColumnId column : columns) keys.columns[column] = block.columns.at(column);
      std::vector<Condition> conditions = {keys.is_valid};
      for (const ColumnId column : columns) conditions = Refine(conditions, block, column, domains[column]);
      std::vector<ValueId>& indicators = indicators_.emplace_back();
      for (const Condition& condition : conditions)
        indicators.push_back(context.GetIndicator(block.shape, condition));
      memberships_.push_back(std::move(conditions));
    }
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return row_count_; }
  Condition GetAppliedCondition(size_t block_index) const override {
    return keys_[block_index].is_valid;
  }

  // It adds one round per halving of the rows, and its buckets are cheap only if a party knows the groups.
  bool PrefersSaturation() const override {
    constexpr size_t kMinRowCount = size_t{1} << 16;
    if (row_count_ < kMinRowCount) return false;
    if (columns_.empty()) return true;
    const std::optional<int> party = FindPartyKnowingColumns(builder_, keys_, columns_);
    return party && std::ranges::all_of(keys_, [&](const Block& block) {
      return block.shape.partition_count == shapes_.front().partition_count &&
             std::ranges::all_of(block.is_valid.terms, [&](ValueId term) { return builder_.FindKnowingParty(term) == party; });
    });
  }

  std::optional<Condition> TestAny(const std::vector<Condition>& conditions) const override {
    if (std::ranges::none_of(shapes_,
                             [&](Shape shape) { return IsChecksumCheaper(shape, groups_.shape.row_count); }))
      return std::nullopt;
    std::vector<FlaggedRows> inputs;
    for (size_t index = 0; index < conditions.size(); ++index) {
      const RowOperations rows(builder_, shapes_[index]);
      if (groups_.columns.empty()) {
        inputs.push_back(FlagRows(context_, shapes_[index], conditions[index]));
        continue;
      }
      std::vector<ValueId> flags;
      for (const Condition& membership : memberships_[index]) flags.push_back(rows.GetBit(membership));
      inputs.push_back(
          {rows.ConcatenateBits(flags), rows.GetBit(context_.DropImpliedTerms(conditions[index]))});
    }
    return TestAnyRow(context_, inputs);
  }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    std::map<size_t, std::vector<ValueId>> sums_by_partition_count;
    for (size_t index = 0; index < values.size(); ++index) {
      sums_by_partition_count[shapes_[index].partition_count].push_back(
          groups_.columns.empty() ? builder_.AddRowSum(values[index])
                                  : builder_.AddDotProducts(indicators_[index], values[index]));
    }
    std::vector<ValueId> totals;
    totals.reserve(sums_by_partition_count.size());
    for (const auto& [partition_count, sums] : sums_by_partition_count) {
      totals.push_back(SumPartitions(builder_, AddVectors(builder_, sums)));
    }
    return AddVectors(builder_, totals);
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    if (!columns_.empty()) {
 if (!buckets_) buckets_ = MakeBucketReducer(context_, keys_, columns_, std::nullopt);
 return buckets_->Combine(values, combine);
}
    std::map<size_t, std::vector<Block>> blocks_by_partition_count;
    for (size_t index = 0; index < values.size(); ++index) {
      blocks_by_partition_count[shapes_[index].partition_count].push_back(
          {.shape = shapes_[index], .columns = {{0, values[index]}}});
    }
    std::vector<Block> partial_results;
    for (const auto& [partition_count, blocks] : blocks_by_partition_count) {
      const Block block = ConcatenateBlocks(builder_, blocks);
      partial_results.push_back(CollectRows(builder_, CombineRows(builder_, block, combine)));
    }
    return CombineRows(builder_, ConcatenateBlocks(builder_, partial_results), combine).columns.at(0);
  }

 private:
  // The validity terms that came with the grouping columns, such as a join's match bit. Folding them into
  // the indicators saves a mask per sum, and keeps the indicators common to all queries.
  static Condition FindKeyCondition(const Block& block, const std::vector<ColumnId>& columns) {
    Condition condition;
    for (const ColumnId column : columns) {
      condition = Conjoin(condition, GetCommonTerms(block.columns.at(column).zero_unless, block.is_valid));
    }
    return condition;
  }

  // Splits each of `conditions` by the value of `column`.
  std::vector<Condition> Refine(const std::vector<Condition>& conditions, const Block& block, ColumnId column,
                                const std::vector<SqlValue>& domain) const {
    const RowOperations rows(builder_, block.shape);
    const SecretValue& value = block.columns.at(column);
    std::vector<Condition> matches;
    matches.reserve(domain.size());
    for (const SqlValue& member : domain) {
      matches.push_back(rows.TestTrue(
          rows.Compare(Function::kIsNotDistinctFrom, value, MakeConstantValue(member, value.type))));
    }
    std::vector<Condition> refined;
    for (const Condition& condition : conditions) {
      for (const Condition& match : matches) refined.push_back(Conjoin(condition, match));
    }
    return refined;
  }

  const SecureContext& context_;
  ProgramBuilder& builder_;
  size_t row_count_;
  std::vector<ColumnId> columns_;
  Block groups_;
  std::vector<Shape> shapes_;
  std::vector<Block> keys_;  // the grouping columns of each block, valid where its applied condition holds
  std::vector<std::vector<ValueId>> indicators_;     // by block, then group
  std::vector<std::vector<Condition>> memberships_;  // what they indicate
  mutable std::unique_ptr<Reducer> buckets_;  // built by the first Combine
};

class RowReducer final : public Reducer {
 public:
  RowReducer(const SecureContext& context, Block groups, size_t block_count)
      : builder_(context.GetBuilder()), groups_(std::move(groups)), block_count_(block_count) {}

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return block_count_; }
  bool IsRowByRow() const override { return true; }
  Condition GetAppliedCondition(size_t /*block_index*/) const override { return groups_.is_valid; }
  ValueId Sum(const std::vector<ValueId>& values) const override { return AddVectors(builder_, values); }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    return CombineAll(groups_.shape, values, combine);
  }

 private:
  ProgramBuilder& builder_;
  Block groups_;
  size_t block_count_;
};

// One row per row of `space`, with the key under each of its names in `table`.
Block ListKeys(const SecretTable& table, size_t space) {
  Block keys{.shape = table.index->GetShape(space), .space = space};
  for (size_t position = 0; position < table.key_columns.size(); ++position) {
    for (const ColumnId column : table.key_columns[position])
      keys.columns[column] = table.index->GetKey(space, position);
  }
  return keys;
}

class IndexReducer final : public Reducer {
 public:
  IndexReducer(const SecureContext& context, const SecretTable& table)
      : builder_(context.GetBuilder()),
        index_(table.index),
        groups_(ListKeys(table, index_->GetGroupSpace())) {
    for (const Block& block : table.blocks) spaces_.push_back(block.space);
    groups_.is_valid = index_->GetGrouping().IsGroup();
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return spaces_.size(); }
  bool HasOneRowPerBlock() const override { return true; }
  // A count sends about 8 bits per row for each of its bits, and a segmented OR about 20 in all.
  bool PrefersScanToCount() const override {
    constexpr size_t kMinPartCount = 16;
    return std::set(spaces_.begin(), spaces_.end()).size() >= kMinPartCount;
  }

  ValueId Sum(const std::vector<ValueId>& values) const override { return index_->SumByKey(values, spaces_); }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    const SecretValue sorted = index_->SortParts(CombineInParts(values, combine), values.front().type);
    std::vector<SecretValue> group_values = SelectSpace(values, index_->GetGroupSpace());
    group_values.push_back(index_->GetGrouping().CombineGroups(sorted, combine));
    return CombineAll(groups_.shape, group_values, combine);
  }

  SecretValue FindExtreme(const std::vector<SecretValue>& values, const Combiner& combine,
                          Function function) const override {
    const std::optional<SecretValue> extreme =
        FindExtremeByKey(builder_, *index_, CombineInParts(values, combine), values.front().type, function);
    if (!extreme) return Combine(values, combine);
    std::vector<SecretValue> group_values = SelectSpace(values, index_->GetGroupSpace());
    group_values.push_back(*extreme);
    return CombineAll(groups_.shape, group_values, combine);
  }

 private:
  std::vector<SecretValue> SelectSpace(const std::vector<SecretValue>& values, size_t space) const {
    std::vector<SecretValue> selected;
    for (size_t index = 0; index < values.size(); ++index) {
      if (spaces_[index] == space) selected.push_back(values[index]);
    }
    return selected;
  }

  PartValues CombineInParts(const std::vector<SecretValue>& values, const Combiner& combine) const {
    PartValues part_values(index_->GetGroupSpace());
    for (const size_t part : std::set(spaces_.begin(), spaces_.end())) {
      if (part < part_values.size())
        part_values[part] = CombineAll(index_->GetShape(part), SelectSpace(values, part), combine);
    }
    return part_values;
  }

  ProgramBuilder& builder_;
  std::shared_ptr<const KeyIndex> index_;
  std::vector<size_t> spaces_;

  Block groups_;
};

class SortReducer final : public Reducer {
 public:
  SortReducer(const SecureContext& context, const Block& block, const std::vector<ColumnId>& columns,
              uint64_t group_bound, RowScope scope, const ColumnSet& adjacent_columns)
      : builder_(context.GetBuilder()),
        grouping_(GroupRows(context, block, columns, scope, adjacent_columns)),
        shape_{block.shape.partition_count, std::clamp<uint64_t>(group_bound, 1, block.shape.row_count)},
        is_valid_(block.is_valid) {
    Block keys{.shape = block.shape, .is_valid = block.is_valid};
    for (const ColumnId column : columns) keys.columns[column] = block.columns.at(column);
    groups_ = MapRows(builder_, {keys}, shape_, [&](const std::vector<ValueId>& values) {
      return Truncate(grouping_.TakeLast(grouping_.Sort(values.front())));
    });
    groups_.is_valid.terms.insert(Truncate(*grouping_.IsGroup().terms.begin()));
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return grouping_.GetMaxGroupSize(); }

  // Invalid rows form groups of their own, so they need no mask.
  Condition GetAppliedCondition(size_t /*block_index*/) const override { return is_valid_; }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    return Truncate(grouping_.SumGroups(grouping_.Sort(values.front())));
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    const Shape shape = grouping_.GetShape();
    const SecretValue sorted =
        MapValue(builder_, shape, values.front(), [&](ValueId value) { return grouping_.Sort(value); });
    return MapValue(builder_, shape, grouping_.ScanGroups(sorted, combine),
                    [&](ValueId value) { return Truncate(grouping_.TakeLast(value)); });
  }

 private:
  // Invalid rows sort last, so the valid groups are the first rows of the group order.
  static ValueId BuildKey(const SecureContext& context, const Block& block,
                          const std::vector<ColumnId>& columns, RowScope scope) {
    const RowOperations rows = context.GetRows(block.shape);
    return rows.ConcatenateBits(
        {BuildEqualityKey(context, block, columns, scope), rows.GetBit(rows.Negate(block.is_valid))});
  }

  static Grouping GroupRows(const SecureContext& context, const Block& block, std::vector<ColumnId> columns,
                            RowScope scope, const ColumnSet& adjacent_columns) {
    ProgramBuilder& builder = context.GetBuilder();
    const ValueId key = BuildKey(context, block, columns, scope);
    std::erase_if(columns, [&](ColumnId column) { return adjacent_columns.contains(column); });
    if (adjacent_columns.empty() || GetColumnBitWidth({block}, columns) >= GetShortKeyWidth(block.shape))
      return GroupByEquality(builder, key,
                             {.hash_seed = context.GetHashSeed(), .scope = scope, .ordered_plane_count = 1});
    const ValueId sort = builder.AddSort(BuildKey(context, block, columns, scope));
    const ValueId is_group_end = Grouping::FindRuns(builder, builder.AddPermute(sort, key)).GetGroupEnds();
    return {builder, sort, is_group_end, BuildCompaction(builder, is_group_end), SIZE_MAX};
  }

  ValueId Truncate(ValueId value) const { return SliceRows(builder_, value, 0, shape_.row_count); }

  ProgramBuilder& builder_;
  Grouping grouping_;
  Shape shape_;
  Condition is_valid_;
  Block groups_;
};

}  // namespace

Block CombineRows(ProgramBuilder& builder, Block block, const Combiner& combine, size_t row_count) {
  while (block.shape.row_count > row_count) {
    const size_t half = block.shape.row_count / row_count / 2 * row_count;
    Block next = SelectRows(builder, block, {.count = half});
    const Block later = SelectRows(builder, block, {.count = half, .start = half});
    next.columns[0] = combine(next.shape, next.columns[0], later.columns.at(0));
    if (2 * half < block.shape.row_count)
      next = ConcatenateBlocks(builder,
                               {next, SelectRows(builder, block, {.count = row_count, .start = 2 * half})});
    block = std::move(next);
  }
  return block;
}

size_t CountDenseGroups(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns) {
  size_t group_count = 1;
  for (const ColumnId column : columns) {
    const ValueBounds bounds = UniteColumnBounds(blocks, column);
    if (!bounds.domain ||
        __builtin_mul_overflow(group_count, ListPossibleValues(bounds).size(), &group_count)) {
      return SIZE_MAX;
    }
  }
  return group_count;
}

Block ListDenseGroups(ProgramBuilder& builder, const std::vector<Block>& blocks,
                      const std::vector<ColumnId>& columns) {
  Block groups{.shape = {1, CountDenseGroups(blocks, columns)}};
  size_t repeat_count = groups.shape.row_count;
  for (const ColumnId column : columns) {
    const std::vector<SqlValue> domain = ListPossibleValues(UniteColumnBounds(blocks, column));
    repeat_count /= domain.size();
    std::vector<SqlValue> values(groups.shape.row_count);
    for (size_t row = 0; row < values.size(); ++row) values[row] = domain[row / repeat_count % domain.size()];
    groups.columns[column] =
        MakePublicValue(builder, groups.shape, blocks.front().columns.at(column).type, values);
  }
  return groups;
}

std::unique_ptr<Reducer> MakeDenseReducer(const SecureContext& context, const std::vector<Block>& blocks,
                                          const std::vector<ColumnId>& columns) {
  return std::make_unique<DenseReducer>(context, blocks, columns);
}

std::unique_ptr<Reducer> MakeRowReducer(const SecureContext& context, Block groups,
                                        const std::vector<Block>& blocks) {
  groups.is_valid = kFalseCondition;
  for (const Block& block : blocks) groups.is_valid = GetCommonTerms(groups.is_valid, block.is_valid);
  return std::make_unique<RowReducer>(context, std::move(groups), blocks.size());
}

std::unique_ptr<Reducer> MakeIndexReducer(const SecureContext& context, const SecretTable& table) {
  const size_t space = table.blocks.front().space;
  if (std::ranges::count(table.blocks, space, &Block::space) == std::ssize(table.blocks)) {
    return MakeRowReducer(context, ListKeys(table, space), table.blocks);
  }
  return std::make_unique<IndexReducer>(context, table);
}

std::unique_ptr<Reducer> MakeSortReducer(const SecureContext& context, const Block& block,
                                         const std::vector<ColumnId>& columns, uint64_t group_bound,
                                         RowScope scope, const ColumnSet& adjacent_columns) {
  return std::make_unique<SortReducer>(context, block, columns, group_bound, scope, adjacent_columns);
}

}  // namespace tercet
