#include "secure/joins/index_lookup.h"

#include <algorithm>
#include <ranges>

#include "plan/expression_traits.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// The most subsets into which the secret values of the build side are split.
constexpr size_t kMaxSplitSubsets = 64;
// Converting a wider value to planes after a move costs less than moving its planes too.
constexpr size_t kMaxMovedPlanes = 32;
// GroupByEquality sorts by a hash of about this many planes.
constexpr uint64_t kMaxSortedKeyBitWidth = 54;

// Sums the one valid row per key of `subset` into the group space.
Block MoveToGroups(ProgramBuilder& builder, const KeyIndex& index, std::vector<Block> subset,
                   const std::vector<size_t>& spaces) {
  for (Block& block : subset) block = DropWidePlanes(builder, std::move(block));
  const RowMap sum_by_key = [&](const std::vector<ValueId>& values) {
    return index.SumByKey(values, spaces);
  };
  Block groups = SumExclusiveRows(builder, subset, index.GetShape(index.GetGroupSpace()), sum_by_key, false);
  groups.is_valid = Conjoin(groups.is_valid, index.GetGrouping().IsGroup());
  for (const auto& [column, value] : groups.columns) {
    for (const std::optional<ValueId>& form : {value.arithmetic, value.bits}) {
      if (form) index.DeclareZeroUnless(*form, Conjoin(groups.is_valid, value.not_null));
    }
  }
  return groups;
}

// Moves the one valid row per key of `subset` to each of `target_spaces`.
std::map<size_t, Block> MoveToSpaces(ProgramBuilder& builder, const KeyIndex& index,
                                     const std::vector<Block>& subset, std::set<size_t> target_spaces) {
  std::vector<size_t> spaces;
  std::ranges::transform(subset, std::back_inserter(spaces), &Block::space);
  std::map<size_t, Block> results;
  const size_t home = spaces.front();
  const bool has_one_space = std::ranges::count(spaces, home) == std::ssize(spaces);
  if (has_one_space) {
    const RowMap add = [&](const std::vector<ValueId>& values) { return AddVectors(builder, values); };
    results[home] = subset.size() == 1 ? subset.front()
                                       : SumExclusiveRows(builder, subset, index.GetShape(home), add, true);
    target_spaces.erase(home);
  }
  if (target_spaces.empty()) return results;
  if (!results.contains(index.GetGroupSpace()))
    results[index.GetGroupSpace()] = MoveToGroups(builder, index, subset, spaces);
  target_spaces.erase(index.GetGroupSpace());
  for (const size_t part : target_spaces)
    results[part] = index.SpreadToPart(results.at(index.GetGroupSpace()), part, target_spaces);
  return results;
}

bool IsColumnIn(const ExpressionPtr& expression, const ColumnSet& columns) {
  return IsColumn(expression) && columns.contains(expression->column);
}

}  // namespace

std::optional<std::vector<KeyPair>> FindIndexKey(const JoinRequest& request) {
  if (request.probe.index == nullptr || request.probe.index != request.build.index) return std::nullopt;
  return FindKeyEqualities(request);
}

std::optional<std::vector<KeyPair>> FindKeyEqualities(const JoinRequest& request) {
  std::vector<KeyPair> key;
  for (size_t position = 0; position < request.probe.key_columns.size(); ++position) {
    const auto pair = std::ranges::find_if(request.equalities, [&](const KeyPair& equality) {
      return IsColumnIn(equality.probe, request.probe.key_columns[position]) &&
             IsColumnIn(equality.build, request.build.key_columns[position]);
    });
    if (pair == request.equalities.end()) return std::nullopt;
    key.push_back(*pair);
  }
  return key;
}

Block DropWidePlanes(const ProgramBuilder& builder, Block block) {
  for (auto& [column, value] : block.columns) {
    if (value.arithmetic && value.bits && builder.GetBitWidth(*value.bits) > kMaxMovedPlanes)
      value.bits.reset();
  }
  return block;
}

std::vector<UniqueSubset> SubsetPlan::FormSubsets(const SecureContext& context,
                                                  std::vector<Block> build_blocks) const {
  std::vector<UniqueSubset> subsets;
  if (!columns) {
    for (const Block& block : build_blocks) subsets.push_back({block});
    return subsets;
  }
  for (const ColumnId column : *columns) build_blocks = SplitByValue(context, build_blocks, column);
  for (const std::vector<size_t>& indexes : GroupByConstants(build_blocks, *columns)) {
    UniqueSubset& subset = subsets.emplace_back();
    for (const size_t index : indexes) subset.push_back(build_blocks[index]);
  }
  return subsets;
}

std::optional<SubsetPlan> PlanSubsets(const JoinRequest& request, const std::vector<KeyPair>& key,
                                      bool is_unique_per_block) {
  const std::vector<Block>& blocks = request.build.blocks;
  // The columns whose values may tell subsets apart, the ones with the most values first.
  std::vector<ColumnId> columns;
  for (const auto& [column, value] : blocks.front().columns) {
    const bool can_split = !is_unique_per_block && CountDenseGroups(blocks, {column}) <= kMaxSplitSubsets;
    if (value.type.kind != TypeKind::kDouble && (can_split || IsConstantPerBlock(blocks, column)))
      columns.push_back(column);
  }
  std::ranges::stable_sort(columns, std::greater(),
                           [&](ColumnId column) { return CountDenseGroups(blocks, {column}); });
  if (!request.IsBuildUnique(key, columns))
    return is_unique_per_block ? std::optional(SubsetPlan{.subset_count = blocks.size()}) : std::nullopt;
  for (const ColumnId column : std::vector(columns)) {
    std::vector<ColumnId> others = columns;
    std::erase(others, column);
    if (request.IsBuildUnique(key, others)) columns = std::move(others);
  }
  const size_t value_count = CountDenseGroups(blocks, columns);
  if (!is_unique_per_block && value_count > kMaxSplitSubsets) return std::nullopt;
  const bool are_constant =
      std::ranges::all_of(columns, [&](ColumnId column) { return IsConstantPerBlock(blocks, column); });
  return SubsetPlan{columns, are_constant ? GroupByConstants(blocks, columns).size() : value_count};
}

std::vector<ProbeBlock> LookUpSubsets(const JoinRequest& request, const std::vector<KeyPair>& key,
                                      const KeyIndex& index, const std::vector<Block>& probe_blocks,
                                      std::vector<UniqueSubset> subsets) {
  SecureContext& context = request.context;
  CheckJoinBlockCount(context, request.node, probe_blocks.size() * subsets.size(), kMaxCandidateBlocks);
  for (UniqueSubset& subset : subsets) {
    for (Block& block : subset) {
      for (const KeyPair& pair : key) {
        if (!pair.matches_nulls)
          block.is_valid = Conjoin(block.is_valid, context.Evaluate(block, pair.build).not_null);
      }
    }
  }
  std::vector<ProbeBlock> result;
  result.reserve(probe_blocks.size());
  for (const Block& probe : probe_blocks) result.push_back({probe});
  std::vector<Block> build_blocks;
  for (const UniqueSubset& subset : subsets)
    build_blocks.insert(build_blocks.end(), subset.begin(), subset.end());
  const ConstantMatcher matcher(context, request.node->GetIf<Join>()->condition, probe_blocks, build_blocks);
  size_t first_build_index = 0;
  for (const UniqueSubset& subset : subsets) {
    const auto build_indexes = std::views::iota(first_build_index, first_build_index + subset.size());
    first_build_index += subset.size();
    std::vector<ProbeBlock*> targets;
    std::set<size_t> target_spaces;
    for (size_t probe_index = 0; probe_index < result.size(); ++probe_index) {
      const auto can_match = [&](size_t build_index) { return matcher.CanMatch(probe_index, build_index); };
      if (std::ranges::none_of(build_indexes, can_match)) continue;
      ProbeBlock& block = result[probe_index];
      targets.push_back(&block);
      target_spaces.insert(block.probe.space);
    }
    const std::map<size_t, Block> moved = MoveToSpaces(context.GetBuilder(), index, subset, target_spaces);
    for (ProbeBlock* block : targets) block->candidates.push_back(moved.at(block->probe.space));
  }
  for (ProbeBlock& block : result) {
    // A matching row's key equals the probe row's, so the key need not move.
    for (const KeyPair& pair : key) {
      if (pair.build->kind != ExpressionKind::kColumn || pair.build->type.kind == TypeKind::kDouble) continue;
      SecretValue key = context.Evaluate(block.probe, pair.probe);
      for (Block& candidate : block.candidates) candidate.columns[pair.build->column] = key;
    }
  }
  return result;
}

Cost EstimateSubsetLookup(const JoinRequest& request, uint64_t index_row_count) {
  const Cost permutation = EstimatePermutation(index_row_count, request.GetPayloadBitWidth());
  return permutation + permutation + permutation + permutation;
}

std::vector<ProbeBlock> LookUpBySort(const JoinRequest& request, const std::vector<Block>& build_blocks,
                                     const SubsetSplitter& split) {
  SecureContext& context = request.context;
  const std::vector<KeyPair>& key = request.equalities;
  ProgramBuilder& builder = context.GetBuilder();
  const Shape first_shape = request.probe.blocks.front().shape;
  const bool keeps_partitions =
      std::ranges::all_of(
          request.probe.blocks,
          [&](const Block& block) { return block.shape.partition_count == first_shape.partition_count; }) &&
      CountRows(build_blocks) * first_shape.partition_count <= CountRows(request.probe.blocks) &&
      CountRows(request.probe.blocks) / first_shape.partition_count <= context.GetMaxTaskRows();
  std::vector<Block> blocks = request.probe.blocks;
  for (const Block& block : build_blocks)
    blocks.push_back(keeps_partitions ? BroadcastRows(builder, block, first_shape.partition_count) : block);
  if (!keeps_partitions) blocks = DistributeForSort(context, std::move(blocks));
  std::vector<Block> keys;
  for (Block& block : blocks) {
    block.space = keys.size();
    Block& part = keys.emplace_back(Block{.shape = block.shape});
    for (size_t position = 0; position < key.size(); ++position) {
      part.columns[position] = context.Evaluate(
          block, block.space < request.probe.blocks.size() ? key[position].probe : key[position].build);
    }
  }
  const auto first_build_block = blocks.begin() + std::ssize(request.probe.blocks);
  const RowScope scope = keeps_partitions ? RowScope::kPartition : RowScope::kTable;
  return LookUpSubsets(request, key, *BuildObliviousIndex(context, keys, std::nullopt, "", scope),
                       {blocks.begin(), first_build_block}, split({first_build_block, blocks.end()}));
}

JoinEstimate EstimateLookupBySort(const JoinRequest& request, size_t subset_count) {
  const uint64_t probe_row_count = CountRows(request.probe.blocks);
  const uint64_t row_count = probe_row_count + CountRows(request.build.blocks);
  return {.cost = EstimateSort(row_count, std::min(request.GetKeyBitWidth(), kMaxSortedKeyBitWidth)) +
                  subset_count * EstimateSubsetLookup(request, row_count),
          .pair_count = request.CountPairs(subset_count)};
}

}  // namespace tercet
