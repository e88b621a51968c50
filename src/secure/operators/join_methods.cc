#include "secure/operators/join_methods.h"

#include <algorithm>
#include <format>

#include "common/error.h"
#include "plan/expression_traits.h"
#include "plan/plan_formatter.h"
#include "secure/operators/ranked_build.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Comparing each probe row with this many rows costs about as much as a sort.
constexpr size_t kMaxBroadcastRows = 32;
// The most slots into which the secret values of the build side are split.
constexpr size_t kMaxSplitSlots = 64;
// Converting a wider value to planes after a move costs less than moving its planes too.
constexpr size_t kMaxMovedPlanes = 32;

bool IsColumnIn(const ExpressionPtr& expression, const ColumnSet& columns) {
  return IsColumn(expression) && columns.contains(expression->column);
}

// A broadcast outputs up to one block per probe block and build row, and a nested loop one block in all.
bool PrefersNestedLoop(const std::vector<Block>& probe_blocks, size_t build_row_count) {
  return probe_blocks.size() * build_row_count > kMaxJoinOutputBlocks &&
         CountRows(probe_blocks) * build_row_count <= kMaxNestedLoopPairs;
}

// Sums the one valid row per key of `slot` into the group space.
Block MoveToGroups(ProgramBuilder& builder, const KeyIndex& index, std::vector<Block> slot,
                   const std::vector<size_t>& spaces) {
  for (Block& block : slot) {
    for (auto& [column, value] : block.columns) {
      if (value.arithmetic && value.bits && builder.GetBitWidth(*value.bits) > kMaxMovedPlanes)
        value.bits.reset();
    }
  }
  const RowMap sum_by_key = [&](const std::vector<ValueId>& values) {
    return index.SumByKey(values, spaces);
  };
  Block groups = SumExclusiveRows(builder, slot, index.GetShape(index.GetGroupSpace()), sum_by_key, false);
  groups.is_valid = Conjoin(groups.is_valid, index.GetGrouping().IsGroup());
  for (const auto& [column, value] : groups.columns) {
    if (value.arithmetic)
      index.DeclareZeroUnless(*value.arithmetic, Conjoin(groups.is_valid, value.not_null));
  }
  return groups;
}

// Moves the one valid row per key of `slot` to each of `target_spaces`.
std::map<size_t, Block> MoveToSpaces(ProgramBuilder& builder, const KeyIndex& index,
                                     const std::vector<Block>& slot, std::set<size_t> target_spaces) {
  std::vector<size_t> spaces;
  std::ranges::transform(slot, std::back_inserter(spaces), &Block::space);
  std::map<size_t, Block> results;
  const size_t home = spaces.front();
  const bool has_one_space = std::ranges::count(spaces, home) == std::ssize(spaces);
  if (has_one_space) {
    const RowMap add = [&](const std::vector<ValueId>& values) { return AddVectors(builder, values); };
    results[home] =
        slot.size() == 1 ? slot.front() : SumExclusiveRows(builder, slot, index.GetShape(home), add, true);
    target_spaces.erase(home);
  }
  if (target_spaces.empty()) return results;
  if (!results.contains(index.GetGroupSpace()))
    results[index.GetGroupSpace()] = MoveToGroups(builder, index, slot, spaces);
  target_spaces.erase(index.GetGroupSpace());
  for (const size_t part : target_spaces)
    results[part] = index.SpreadToPart(results.at(index.GetGroupSpace()), part, target_spaces);
  return results;
}

// False if `conjuncts` that read only constants of the two blocks reject all their pairs.
bool CanMatch(SecureContext& context, const Block& probe, const Block& build,
              std::vector<ExpressionPtr> conjuncts) {
  Block constants{.shape = probe.shape, .is_valid = probe.is_valid};
  for (const Block* block : {&probe, &build}) {
    for (const auto& [column, value] : block->columns) {
      if (value.constant) constants.columns.emplace(column, value);
    }
  }
  std::erase_if(conjuncts, [&](const ExpressionPtr& conjunct) {
    return CanFail(conjunct) || !std::ranges::all_of(GetColumns(conjunct), [&](ColumnId column) {
             return constants.columns.contains(column);
           });
  });
  return !context.TestConjuncts(constants, conjuncts).is_false;
}

}  // namespace

std::string FormatJoinCondition(const PlanPtr& node, const Federation& federation) {
  const ColumnNames names = InferColumnNames(node, federation);
  ColumnNames qualified_names = names;
  for (const PlanColumn& left : node->inputs[0]->columns) {
    for (const PlanColumn& right : node->inputs[1]->columns) {
      if (!names.contains(left.id) || !names.contains(right.id) || names.at(left.id) != names.at(right.id))
        continue;
      qualified_names[left.id] = "left." + names.at(left.id);
      qualified_names[right.id] = "right." + names.at(right.id);
    }
  }
  return FormatExpression(node->GetIf<Join>()->condition, qualified_names);
}

void CheckJoinBlockCount(const SecureContext& context, const PlanPtr& node, size_t block_count,
                         size_t limit) {
  if (block_count <= limit) return;
  throw UserError(std::format(
      "the join on {} is many-to-many and needs more than the limit of {} blocks, one for each combination "
      "of "
      "its inputs' owners, small-domain values and broadcast rows; aggregate one side by the join columns "
      "first, or declare them `unique` in the federation file",
      FormatJoinCondition(node, context.GetAnalyzer().GetCatalog().federation), limit));
}

JoinMethod::JoinMethod(SecureContext& context, PlanPtr node, const std::array<SecretTable, 2>& inputs,
                       size_t probe_side)
    : context_(context),
      node_(std::move(node)),
      build_plan_(node_->inputs[1 - probe_side]),
      probe_(inputs[probe_side]),
      build_(inputs[1 - probe_side]) {
  const EquiJoinKeys keys =
      GetEquiJoinKeys(node_->GetIf<Join>()->condition, node_->inputs[probe_side], build_plan_);
  for (size_t index = 0; index < keys.conjuncts.size(); ++index) {
    const ExpressionPtr& conjunct = keys.conjuncts[index];
    equalities_.push_back({conjunct, keys.left[index], keys.right[index], conjunct->function != "="});
  }
  if (const std::optional<std::vector<KeyPair>> key = FindIndexKey()) {
    kind_ = Kind::kKeyIndex;
    key_ = *key;
    slots_ = FormSlots(build_.blocks, key_, true).value();
  } else if (CountRows(build_.blocks) <= kMaxBroadcastRows) {
    kind_ = PrefersNestedLoop(probe_.blocks, CountRows(build_.blocks)) ? Kind::kNestedLoop : Kind::kBroadcast;
  } else if (!equalities_.empty()) {
    if (std::optional<std::vector<Slot>> slots =
            FormSlots(build_.blocks, equalities_, IsBuildUniquePerOwner())) {
      kind_ = Kind::kSort;
      key_ = equalities_;
      slots_ = std::move(*slots);
    }
  }
}

std::array<size_t, 3> JoinMethod::EstimateCost() const {
  // The output has the rows of the probe side, and later operators pay for each of them.
  return {static_cast<size_t>(kind_), key_.empty() ? CountRows(build_.blocks) : slots_.size(),
          CountRows(probe_.blocks)};
}

JoinCandidates JoinMethod::FindCandidates() const {
  JoinCandidates result{.residuals = SplitConjunction(node_->GetIf<Join>()->condition),
                        .has_one_match_at_most = IsBuildUnique(equalities_, {}),
                        .keeps_probe_index = kind_ == Kind::kKeyIndex || kind_ == Kind::kBroadcast};
  for (const KeyPair& pair : key_) std::erase(result.residuals, pair.conjunct);
  switch (kind_) {
    case Kind::kKeyIndex:
      result.blocks = LookUp(*probe_.index, probe_.blocks, slots_);
      result.build_key_columns = build_.key_columns;
      result.method = "on the " + probe_.index->GetName();
      break;
    case Kind::kBroadcast:
      result.blocks = Broadcast();
      result.method = std::format("by a broadcast of {} rows", CountRows(build_.blocks));
      break;
    case Kind::kSort:
      result.blocks = LookUpBySort(build_.blocks, [&](const std::vector<Block>& blocks) {
        return FormSlots(blocks, key_, IsBuildUniquePerOwner()).value();
      });
      result.method = std::format("by an oblivious sort of {} and {} rows", CountRows(probe_.blocks),
                                  CountRows(build_.blocks));
      break;
    case Kind::kRankedSort:
      result.blocks = LookUpByRank();
      result.method = std::format(
          "by an oblivious sort of {} and {} rows; fails if a matched key has more than {} of the latter",
          CountRows(probe_.blocks), CountRows(build_.blocks), kMaxRankedRowCount);
      break;
    case Kind::kNestedLoop: {
      ProgramBuilder& builder = context_.GetBuilder();
      const Block probe = ConcatenateBlocks(builder, probe_.blocks);
      if (!equalities_.empty() && probe.shape.row_count > kMaxNestedLoopPairs / CountRows(build_.blocks)) {
        JoinMethod ranked = *this;
        ranked.kind_ = Kind::kRankedSort;
        ranked.key_ = equalities_;
        return ranked.FindCandidates();
      }
      result.blocks = {{.probe = probe}};
      result.nested_build =
          BroadcastRows(builder, ConcatenateBlocks(builder, build_.blocks), probe.shape.partition_count);
      result.method = std::format("by a nested loop over {} and {} rows", CountRows(probe_.blocks),
                                  CountRows(build_.blocks));
      break;
    }
  }
  return result;
}

std::optional<std::vector<JoinMethod::KeyPair>> JoinMethod::FindIndexKey() const {
  if (probe_.index == nullptr || probe_.index != build_.index) return std::nullopt;
  std::vector<KeyPair> key;
  for (size_t position = 0; position < probe_.key_columns.size(); ++position) {
    const auto pair = std::ranges::find_if(equalities_, [&](const KeyPair& equality) {
      return IsColumnIn(equality.probe, probe_.key_columns[position]) &&
             IsColumnIn(equality.build, build_.key_columns[position]);
    });
    if (pair == equalities_.end()) return std::nullopt;
    key.push_back(*pair);
  }
  return key;
}

ColumnSet JoinMethod::GetBuildColumns(const std::vector<KeyPair>& key) {
  std::vector<ExpressionPtr> expressions;
  std::ranges::transform(key, std::back_inserter(expressions), &KeyPair::build);
  return GetPlainColumns(expressions);
}

bool JoinMethod::IsBuildUnique(const std::vector<KeyPair>& key,
                               const std::vector<ColumnId>& extra_columns) const {
  ColumnSet columns = GetBuildColumns(key);
  columns.insert(extra_columns.begin(), extra_columns.end());
  return context_.GetAnalyzer().IsUnique(build_plan_, columns);
}

// A block of a local relation holds rows of one owner only.
bool JoinMethod::IsBuildUniquePerOwner() const {
  PlanAnalyzer& analyzer = context_.GetAnalyzer();
  return analyzer.GetProperties(build_plan_).placement == Placement::kLocal &&
         analyzer.IsUniquePerOwner(build_plan_, GetBuildColumns(equalities_));
}

std::optional<std::vector<JoinMethod::Slot>> JoinMethod::FormSlots(const std::vector<Block>& blocks,
                                                                   const std::vector<KeyPair>& key,
                                                                   bool is_unique_per_block) const {
  // The columns whose values may tell slots apart, the ones with the most values first.
  std::vector<ColumnId> columns;
  for (const auto& [column, value] : blocks.front().columns) {
    const bool can_split = !is_unique_per_block && CountDenseGroups(blocks, {column}) <= kMaxSplitSlots;
    if (value.type.kind != TypeKind::kDouble && (can_split || IsConstantPerBlock(blocks, column)))
      columns.push_back(column);
  }
  std::ranges::stable_sort(columns, std::greater(),
                           [&](ColumnId column) { return CountDenseGroups(blocks, {column}); });
  std::vector<Slot> slots;
  if (!IsBuildUnique(key, columns)) {
    if (!is_unique_per_block) return std::nullopt;
    for (const Block& block : blocks) slots.push_back({block});
    return slots;
  }
  for (const ColumnId column : std::vector(columns)) {
    std::vector<ColumnId> others = columns;
    std::erase(others, column);
    if (IsBuildUnique(key, others)) columns = std::move(others);
  }
  if (!is_unique_per_block && CountDenseGroups(blocks, columns) > kMaxSplitSlots) return std::nullopt;
  std::vector<Block> split_blocks = blocks;
  for (const ColumnId column : columns) split_blocks = SplitByValue(context_, split_blocks, column);
  for (const std::vector<size_t>& indexes : GroupByConstants(split_blocks, columns)) {
    Slot& slot = slots.emplace_back();
    for (const size_t index : indexes) slot.push_back(split_blocks[index]);
  }
  return slots;
}

std::vector<ProbeBlock> JoinMethod::LookUp(const KeyIndex& index, const std::vector<Block>& probe_blocks,
                                           std::vector<Slot> slots) const {
  CheckJoinBlockCount(context_, node_, probe_blocks.size() * slots.size(), kMaxCandidateBlocks);
  for (Slot& slot : slots) {
    for (Block& block : slot) {
      for (const KeyPair& pair : key_) {
        if (!pair.matches_nulls)
          block.is_valid = Conjoin(block.is_valid, context_.Evaluate(block, pair.build).not_null);
      }
    }
  }
  std::vector<ProbeBlock> result;
  result.reserve(probe_blocks.size());
  for (const Block& probe : probe_blocks) result.push_back({probe});
  const std::vector<ExpressionPtr> conjuncts = SplitConjunction(node_->GetIf<Join>()->condition);
  for (const Slot& slot : slots) {
    std::vector<ProbeBlock*> targets;
    std::set<size_t> target_spaces;
    for (ProbeBlock& block : result) {
      const auto can_match = [&](const Block& build) {
        return CanMatch(context_, block.probe, build, conjuncts);
      };
      if (std::ranges::none_of(slot, can_match)) continue;
      targets.push_back(&block);
      target_spaces.insert(block.probe.space);
    }
    const std::map<size_t, Block> moved = MoveToSpaces(context_.GetBuilder(), index, slot, target_spaces);
    for (ProbeBlock* block : targets) block->candidates.push_back(moved.at(block->probe.space));
  }
  for (ProbeBlock& block : result) {
    // A matching row's key equals the probe row's, so the key need not move.
    for (const KeyPair& pair : key_) {
      if (pair.build->kind != ExpressionKind::kColumn || pair.build->type.kind == TypeKind::kDouble) continue;
      SecretValue key = context_.Evaluate(block.probe, pair.probe);
      for (Block& candidate : block.candidates) candidate.columns[pair.build->column] = key;
    }
  }
  return result;
}

// Builds a key index for this join alone, in which each block of either side is one part.
std::vector<ProbeBlock> JoinMethod::LookUpBySort(const std::vector<Block>& build_blocks,
                                                 const SlotSplitter& split) const {
  ProgramBuilder& builder = context_.GetBuilder();
  const Shape first_shape = probe_.blocks.front().shape;
  const bool keeps_partitions =
      std::ranges::all_of(
          probe_.blocks,
          [&](const Block& block) { return block.shape.partition_count == first_shape.partition_count; }) &&
      CountRows(build_blocks) * first_shape.partition_count <= CountRows(probe_.blocks) &&
      CountRows(probe_.blocks) / first_shape.partition_count <= context_.GetMaxTaskRows();
  std::vector<Block> blocks = probe_.blocks;
  for (const Block& block : build_blocks)
    blocks.push_back(keeps_partitions ? BroadcastRows(builder, block, first_shape.partition_count) : block);
  if (!keeps_partitions) blocks = DistributeForSort(context_, std::move(blocks));
  std::vector<Block> keys;
  for (Block& block : blocks) {
    block.space = keys.size();
    Block& part = keys.emplace_back(Block{.shape = block.shape});
    for (size_t position = 0; position < key_.size(); ++position) {
      part.columns[position] = context_.Evaluate(
          block, block.space < probe_.blocks.size() ? key_[position].probe : key_[position].build);
    }
  }
  const auto first_build_block = blocks.begin() + std::ssize(probe_.blocks);
  const RowScope scope = keeps_partitions ? RowScope::kPartition : RowScope::kTable;
  return LookUp(*BuildObliviousIndex(context_, keys, std::nullopt, "", scope),
                {blocks.begin(), first_build_block}, split({first_build_block, blocks.end()}));
}

std::vector<ProbeBlock> JoinMethod::LookUpByRank() const {
  std::vector<ExpressionPtr> keys;
  std::ranges::transform(key_, std::back_inserter(keys), &KeyPair::build);
  std::vector<ProbeBlock> result =
      LookUpBySort({RankRowsByKey(context_, build_.blocks, std::move(keys))},
                   [&](const std::vector<Block>& blocks) { return SplitByRank(context_, blocks.front()); });
  for (auto& [probe, candidates] : result) {
    // The slots have equal constants, so a probe block has a candidate from each slot or from none.
    if (candidates.empty()) continue;
    context_.AddError(
        {ErrorClass::kBoundExceeded, probe.shape, Conjoin(probe.is_valid, candidates.back().is_valid)});
    candidates.pop_back();
  }
  return result;
}

std::vector<ProbeBlock> JoinMethod::Broadcast() const {
  CheckJoinBlockCount(context_, node_, probe_.blocks.size() * CountRows(build_.blocks), kMaxCandidateBlocks);
  ProgramBuilder& builder = context_.GetBuilder();
  std::vector<Block> build_rows;
  for (const Block& block : build_.blocks) {
    const Block collected = CollectRows(builder, block);
    for (size_t row = 0; row < collected.shape.row_count; ++row) {
      build_rows.push_back(SelectRows(builder, collected, {.count = 1, .start = row}));
    }
  }
  std::vector<ProbeBlock> result;
  for (const Block& probe : probe_.blocks) {
    const RowMap repeat = [&](const std::vector<ValueId>& values) {
      return RepeatScalar(builder, values.front(), probe.shape);
    };
    ProbeBlock& block = result.emplace_back(ProbeBlock{.probe = probe});
    for (const Block& row : build_rows)
      block.candidates.push_back(MapRows(builder, {row}, probe.shape, repeat));
  }
  return result;
}

}  // namespace tercet
