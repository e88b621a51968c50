#include "secure/operators/secondary_key.h"

#include <algorithm>

namespace tercet {
namespace {

// Copies each group's row of `group_value` to the group's rows in the part `part` of `grouping`.
ValueId SpreadValidGroups(const SecureContext& context, const SharedOwnerGrouping& grouping,
                          ValueId group_value, size_t part) {
  const ValueId is_group = context.GetRows(grouping.groups.shape).GetBit(grouping.groups.is_valid);
  ProgramBuilder& builder = context.GetBuilder();
  return SpreadOwnerGroups(builder, grouping, builder.AddMask(is_group, group_value), part);
}

// Copies each row of `list_rows`, which lies in the route's key list, to the rows of `part` with its key.
Block CopyFromList(const SecureContext& context, const KeyRoute& route, const Block& list_rows, size_t part) {
  const std::unique_ptr<Reducer> list_reducer = MakeOwnerReducer(context, route.list);
  const RowMap copy = [&](const std::vector<ValueId>& values) {
    return SpreadValidGroups(context, route.rows, list_reducer->Sum(values), part);
  };
  return SumExclusiveRows(context.GetBuilder(), {list_rows}, route.rows.parts[part].shape, copy, true);
}

// Blocks that have the same keys in the same rows, such as the pivots of one layout, need one lookup.
struct DistinctKeys {
  std::vector<Block> blocks;    // valid where any of its blocks may be
  std::vector<size_t> indexes;  // for each original block, in `blocks`
};

DistinctKeys MergeEqualKeys(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns) {
  DistinctKeys result;
  for (const Block& block : blocks) {
    const auto equal_block = std::ranges::find_if(result.blocks, [&](const Block& other) {
      return std::ranges::all_of(columns, [&](ColumnId column) {
        return other.columns.at(column).bits == block.columns.at(column).bits;
      });
    });
    result.indexes.push_back(equal_block - result.blocks.begin());
    if (equal_block == result.blocks.end()) {
      result.blocks.push_back(block);
    } else {
      equal_block->is_valid = GetCommonTerms(equal_block->is_valid, block.is_valid);
    }
  }
  return result;
}

class SecondaryKeyReducer final : public Reducer {
 public:
  SecondaryKeyReducer(const SecureContext& context, const SecondaryKey& key, const std::vector<Block>& blocks,
                      const std::vector<ColumnId>& columns)
      : context_(context),
        row_count_(CountRows(blocks)),
        routes_(key.share_routes(blocks, columns)),
        applied_conditions_(blocks.size()) {
    SecretTable lists{.index = key.key_lists.index};
    for (const ColumnId column : columns) lists.key_columns.push_back({column});
    for (const KeyRoute& route : routes_) {
      lists.blocks.push_back(key.key_lists.blocks[route.list_index]);
      for (size_t part = 0; part < route.block_indexes.size(); ++part)
        applied_conditions_[route.block_indexes[part]] = route.rows.parts[part].is_valid;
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

std::optional<JoinCandidates> LookUpBySecondaryKey(SecureContext& context, const PlanPtr& node,
                                                   const std::array<SecretTable, 2>& inputs,
                                                   const SecondaryKey& key) {
  std::array<SecretTable, 2> list_inputs = inputs;
  list_inputs[key.input] = key.key_lists;
  const JoinMethod list_method(context, node, list_inputs, key.input);
  if (!list_method.UsesKeyIndex()) return std::nullopt;
  JoinCandidates join = list_method.FindCandidates();

  const std::vector<Block>& probe_blocks = inputs[key.input].blocks;
  const DistinctKeys keys = MergeEqualKeys(probe_blocks, key.columns);
  std::vector<std::vector<Block>> candidates(keys.blocks.size());
  for (const KeyRoute& route : key.share_routes(keys.blocks, key.columns)) {
    for (size_t part = 0; part < route.block_indexes.size(); ++part) {
      for (const Block& list_rows : join.blocks[route.list_index].candidates)
        candidates[route.block_indexes[part]].push_back(CopyFromList(context, route, list_rows, part));
    }
  }
  CheckJoinBlockCount(context, node, probe_blocks.size() * candidates.front().size(), kMaxCandidateBlocks);
  join.blocks.clear();
  for (size_t index = 0; index < probe_blocks.size(); ++index) {
    ProbeBlock& block =
        join.blocks.emplace_back(ProbeBlock{probe_blocks[index], candidates[keys.indexes[index]]});
    // A matching row's key equals the probe row's, so the key need not move.
    for (Block& candidate : block.candidates) {
      for (size_t position = 0; position < key.columns.size(); ++position) {
        for (const ColumnId column : join.build_key_columns[position])
          candidate.columns[column] = block.probe.columns.at(key.columns[position]);
      }
    }
  }
  join.build_key_columns.clear();
  join.method += ", through permutations that the owners supply";
  return join;
}

std::unique_ptr<Reducer> MakeSecondaryKeyReducer(const SecureContext& context, const SecondaryKey& key,
                                                 const std::vector<Block>& blocks,
                                                 const std::vector<ColumnId>& columns) {
  return std::make_unique<SecondaryKeyReducer>(context, key, blocks, columns);
}

}  // namespace tercet
