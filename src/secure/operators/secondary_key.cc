#include "secure/operators/secondary_key.h"

#include <algorithm>

#include "secure/inputs/owner_groupings.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

class SecondaryKeyReducer final : public Reducer {
 public:
  SecondaryKeyReducer(const SecureContext& context, const SecondaryKey& key, const std::vector<Block>& blocks,
                      const std::vector<ColumnId>& columns)
      : context_(context),
        row_count_(CountRows(blocks)),
        routes_(key.owner_groupings->ShareRoutes(key, blocks, columns)),
        applied_conditions_(blocks.size()) {
    SecretTable lists{.index = key.key_lists.index};
    for (const ColumnId column : columns) lists.key_columns.push_back({column});
    for (const KeyRoute& route : routes_) {
      lists.blocks.push_back(key.key_lists.blocks[route.list_index]);
      for (size_t part = 0; part < route.block_indexes.size(); ++part)
        applied_conditions_[route.block_indexes[part]] = route.rows.parts[part].GetAppliedCondition();
    }
    index_reducer_ = MakeIndexReducer(context, lists);
  }

  Block GetGroups() const override { return index_reducer_->GetGroups(); }
  size_t GetMaxGroupSize() const override { return row_count_; }
  Condition GetAppliedCondition(size_t block_index) const override {
    return applied_conditions_[block_index];
  }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    std::vector<ValueId> list_sums;
    list_sums.reserve(routes_.size());
    for (const KeyRoute& route : routes_) {
      const ValueId sums = MakeOwnerReducer(context_, route.rows)->Sum(SelectParts(route, values));
      list_sums.push_back(SpreadValidGroups(context_, route.list, sums, 0));
    }
    return index_reducer_->Sum(list_sums);
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    std::vector<SecretValue> list_values;
    for (const KeyRoute& route : routes_) {
      const Block& groups = route.rows.groups;
      const SecretValue combined =
          MakeOwnerReducer(context_, route.rows)->Combine(SelectParts(route, values), combine);
      // The rows of the key list that are in no group get a not-NULL bit of zero.
      list_values.push_back(
          MapValue(context_.GetBuilder(), groups.shape,
                   context_.GetRows(groups.shape).Restrict(combined, groups.is_valid),
                   [&](ValueId value) { return SpreadValidGroups(context_, route.list, value, 0); }));
    }
    return index_reducer_->Combine(list_values, combine);
  }

 private:
  template <typename Value>
  static std::vector<Value> SelectParts(const KeyRoute& route, const std::vector<Value>& values) {
    std::vector<Value> selected;
    selected.reserve(route.block_indexes.size());
    for (const size_t index : route.block_indexes) selected.push_back(values[index]);
    return selected;
  }

  const SecureContext& context_;
  size_t row_count_;
  std::vector<KeyRoute> routes_;
  std::vector<Condition> applied_conditions_;
  std::unique_ptr<Reducer> index_reducer_;
};

}  // namespace

ValueId SpreadValidGroups(const SecureContext& context, const SharedOwnerGrouping& grouping,
                          ValueId group_value, size_t part) {
  const ValueId is_group = context.GetRows(grouping.groups.shape).GetBit(grouping.groups.is_valid);
  ProgramBuilder& builder = context.GetBuilder();
  return SpreadOwnerGroups(builder, grouping, builder.AddMask(is_group, group_value), part);
}

Block CopyFromList(const SecureContext& context, const KeyRoute& route, const Block& list_rows, size_t part) {
  const std::unique_ptr<Reducer> list_reducer = MakeOwnerReducer(context, route.list);
  const RowMap copy = [&](const std::vector<ValueId>& values) {
    return SpreadValidGroups(context, route.rows, list_reducer->Sum(values), part);
  };
  return SumExclusiveRows(context.GetBuilder(), {list_rows}, route.rows.parts[part].GetBlockShape(), copy,
                          true);
}

std::vector<SecretValue> NumberSecondaryKey(SecureContext& context, const SecondaryKey& key,
                                            const std::vector<Block>& blocks) {
  ProgramBuilder& builder = context.GetBuilder();
  const KeyIndex& index = *key.key_lists.index;
  context.AddStep("secret: number the keys by the " + index.GetName());
  const Shape shape = index.GetShape(index.GetGroupSpace());
  const ValueId row_numbers = SumPrefixes(builder, context.GetIndicator(shape, {}), RowScope::kTable);
  const Block groups = KeepBooleanForms(
      builder, {shape,
                index.GetGrouping().IsGroup(),
                {{0, MakeArithmeticValue(row_numbers, kBigintType, {0, shape.GetTotalRowCount()})}}});
  std::vector<SecretValue> numbers(blocks.size());
  for (const KeyRoute& route : key.owner_groupings->ShareRoutes(key, blocks, key.columns)) {
    const size_t space = key.key_lists.blocks[route.list_index].space;
    const Block list_rows = index.SpreadToPart(groups, space, {space});
    for (size_t part = 0; part < route.block_indexes.size(); ++part)
      numbers[route.block_indexes[part]] = CopyFromList(context, route, list_rows, part).columns.at(0);
  }
  return numbers;
}

std::unique_ptr<Reducer> MakeSecondaryKeyReducer(const SecureContext& context, const SecondaryKey& key,
                                                 const std::vector<Block>& blocks,
                                                 const std::vector<ColumnId>& columns) {
  return std::make_unique<SecondaryKeyReducer>(context, key, blocks, columns);
}

}  // namespace tercet
