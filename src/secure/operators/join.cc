#include "secure/operators/join.h"

#include <deque>

#include "common/error.h"
#include "secure/joins/case_merging.h"
#include "secure/joins/index_lookup.h"
#include "secure/method_choice.h"
#include "secure/operators/row_operators.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// What the operators above a join are assumed to need: bytes per row, and a key to sort by if the rows have
// moved.
constexpr uint64_t kConsumerBytesPerRow = 256;
constexpr uint64_t kConsumerKeyBitWidth = 54;

// The matches of the rows of one probe block.
struct Matches {
  // Probe and build columns, valid where both rows are valid and match.
  std::vector<Block> pairs;
  // In the probe rows. Arbitrary where the probe row is invalid.
  Condition has_match;
  // If no probe row has two matches and the pairs lie in the probe rows: the matching build row.
  std::optional<Block> only_match;
};

Matches MatchCandidates(SecureContext& context, const ProbeBlock& block, const JoinCandidates& join) {
  std::vector<Block> matching;
  std::vector<Condition> conditions;
  for (Block candidate : block.candidates) {
    const Condition is_match = context.TestConjuncts(PairBlocks(block.probe, candidate), join.residuals);
    if (is_match.is_false) continue;
    // Without the probe's own terms, the same candidate serves every probe block of a space.
    candidate.is_valid = Conjoin(candidate.is_valid, GetMissingTerms(is_match, block.probe.is_valid));
    conditions.push_back(candidate.is_valid);
    matching.push_back(std::move(candidate));
  }
  Matches matches{.has_match = context.GetRows(block.probe.shape).Disjoin(conditions)};
  if (matching.size() > 1 && join.has_one_match_at_most) {
    ProgramBuilder& builder = context.GetBuilder();
    const RowMap add = [&](const std::vector<ValueId>& values) { return AddVectors(builder, values); };
    matching = {SumExclusiveRows(builder, matching, block.probe.shape, add, true)};
  }
  if (matching.size() == 1) matches.only_match = matching.front();
  for (const Block& candidate : matching) matches.pairs.push_back(PairBlocks(block.probe, candidate));
  return matches;
}

Matches MatchFormedPairs(SecureContext& context, const Block& probe, const JoinCandidates& join,
                         size_t build_row_count) {
  Block pairs = join.pairs->rows;
  pairs.is_valid = context.TestConjuncts(pairs, join.residuals);
  const ValueId match_count = join.pairs->sum_by_probe_row(context.GetIndicator(pairs.shape, pairs.is_valid));
  return {.pairs = {pairs},
          .has_match = context.GetRows(probe.shape).TestNonzero(match_count, {0, build_row_count})};
}

Block KeepUnmatched(const SecureContext& context, Block probe, const Matches& matches) {
  probe.is_valid = Conjoin(probe.is_valid, context.GetRows(probe.shape).Negate(matches.has_match));
  return probe;
}

Block AppendNulls(Block block, const PlanPtr& absent_side) {
  block.columns.merge(MakeEmptyBlock(absent_side->columns).columns);
  return block;
}

// The output blocks of the join type `type` for one probe block. kFull stands for its part that kLeft lacks.
std::vector<Block> BuildOutput(const SecureContext& context, JoinType type, const PlanPtr& node,
                               const PlanPtr& build_plan, Block probe, Matches matches) {
  switch (type) {
    case JoinType::kInner:
      return std::move(matches.pairs);
    case JoinType::kLeft:
      if (!matches.only_match) {
        matches.pairs.push_back(AppendNulls(KeepUnmatched(context, probe, matches), build_plan));
        return std::move(matches.pairs);
      }
      for (const auto& [column, value] : matches.only_match->columns) {
        probe.columns[column] = context.GetRows(probe.shape).Restrict(value, matches.only_match->is_valid);
      }
      return {probe};
    case JoinType::kFull:
      return {AppendNulls(KeepUnmatched(context, probe, matches), build_plan)};
    case JoinType::kSemi:
      probe.is_valid = Conjoin(probe.is_valid, matches.has_match);
      return {probe};
    case JoinType::kAnti:
      return {KeepUnmatched(context, probe, matches)};
    case JoinType::kMark:
      probe.columns[node->columns.back().id] = MakeBooleanValue(context.GetBuilder(), matches.has_match);
      return {probe};
  }
  FailCheck("unknown join type");
}

SecretTable MatchSide(SecureContext& context, JoinType type, const PlanPtr& node,
                      const std::array<SecretTable, 2>& inputs, size_t probe_side,
                      const JoinCandidates& join) {
  context.AddStep("secret: join " + join.method);
  SecretTable result;
  for (const ProbeBlock& block : join.blocks) {
    Matches matches =
        join.pairs ? MatchFormedPairs(context, block.probe, join, CountRows(inputs[1 - probe_side].blocks))
                   : MatchCandidates(context, block, join);
    std::ranges::move(
        BuildOutput(context, type, node, node->inputs[1 - probe_side], block.probe, std::move(matches)),
        std::back_inserter(result.blocks));
    CheckJoinBlockCount(context, node, result.blocks.size(), kMaxJoinOutputBlocks);
  }
  if (type == JoinType::kInner) result.adjacent_keys = join.adjacent_keys;
  if (!join.keeps_probe_index) return result;
  result.index = inputs[probe_side].index;
  if (join.has_one_match_at_most || type > JoinType::kFull)
    result.join_partitioning = inputs[probe_side].join_partitioning;
  result.key_columns = inputs[probe_side].key_columns;
  for (size_t position = 0; type == JoinType::kInner && position < join.build_key_columns.size();
       ++position) {
    result.key_columns[position].insert(join.build_key_columns[position].begin(),
                                        join.build_key_columns[position].end());
  }
  return result;
}

// What later operators pay for the rows and the order that a method leaves.
Cost EstimateConsumerCost(const JoinRequest& request, const JoinEstimate& estimate) {
  const Cost row_cost = estimate.pair_count * Cost{.bytes = kConsumerBytesPerRow};
  const std::optional<size_t> needed_side = request.options.preferred_probe_side;
  const bool loses_layout = needed_side ? *needed_side != request.probe_side || !estimate.keeps_probe_index
                                        : !estimate.keeps_probe_index;
  return loses_layout ? row_cost + EstimateSort(estimate.pair_count, kConsumerKeyBitWidth) : row_cost;
}

// Evaluates the part `type` of the join `node`, with the best of `probe_sides` as its probe side.
SecretTable JoinByCheapestMethod(SecureContext& context, JoinType type, const PlanPtr& node,
                                 const std::array<SecretTable, 2>& inputs, const JoinOptions& options,
                                 const std::vector<size_t>& probe_sides) {
  std::deque<JoinRequest> requests;
  MethodChoice<std::function<SecretTable()>> choice(context);
  for (const size_t side : probe_sides)
    requests.emplace_back(context, node, inputs[side], inputs[1 - side], side, options);
  for (const auto& [name, plan_method] : kJoinMethods) {
    for (const JoinRequest& request : requests) {
      const std::shared_ptr<const JoinMethod> method = plan_method(request);
      if (!method) continue;
      const JoinEstimate estimate = method->EstimateCost();
      const bool lacks_unmatched_rows = plan_method == PlanPairJoin && type == JoinType::kLeft;
      const auto emit = [&, method, lacks_unmatched_rows] {
        const auto match = [&](JoinType part, const JoinMethod& part_method) {
          return MatchSide(context, part, node, inputs, request.probe_side, part_method.FindCandidates());
        };
        if (!lacks_unmatched_rows) return match(type, *method);
        // The lookups of the index join then move only the columns that the condition reads.
        return UniteTables(
            {match(JoinType::kInner, *method), match(JoinType::kFull, *PlanIndexJoin(request))});
      };
      choice.AddOption(name, estimate.cost + EstimateConsumerCost(request, estimate), emit);
    }
  }
  return choice.TakeBest()();
}

// A full join as one block, if each input is one block, and corresponding valid rows always match.
std::optional<Block> MergeAlignedInputs(SecureContext& context, const PlanPtr& node,
                                        const std::array<SecretTable, 2>& inputs) {
  const auto& [left, right] = inputs;
  if (left.blocks.size() != 1 || right.blocks.size() != 1 || left.index == nullptr ||
      left.index != right.index || left.blocks[0].space != right.blocks[0].space)
    return std::nullopt;
  const JoinOptions options;
  const JoinRequest request(context, node, left, right, 0, options);
  const std::unique_ptr<JoinMethod> method = PlanIndexJoin(request);
  if (!method) return std::nullopt;
  const JoinCandidates join = method->FindCandidates();
  if (!join.residuals.empty() || join.blocks[0].candidates.at(0).is_valid != right.blocks[0].is_valid)
    return std::nullopt;
  context.AddStep("secret: join " + join.method);
  const RowOperations rows = context.GetRows(left.blocks[0].shape);
  Block merged{.shape = rows.GetShape(),
               .is_valid = rows.Disjoin({left.blocks[0].is_valid, right.blocks[0].is_valid}),
               .space = left.blocks[0].space};
  for (const SecretTable& input : inputs) {
    for (const auto& [column, value] : input.blocks[0].columns)
      merged.columns[column] = rows.Restrict(value, input.blocks[0].is_valid);
  }
  return merged;
}

// Of two totals by one key, moves one to the rows of the other. That drops the keys that the other lacks, so
// the join must equate the key and drop unmatched rows. Their common index has as many rows as both together.
// It is the default only if no third input will need that index.
void AlignTotals(SecureContext& context, const PlanPtr& node, std::array<SecretTable, 2>& inputs) {
  const JoinType type = node->GetIf<Join>()->type;
  if (type == JoinType::kFull || !AreGroupsOfSiblingIndexes(inputs[0], inputs[1]) ||
      !FindKeyEqualities(JoinRequest(context, node, inputs[0], inputs[1], 0, {})))
    return;
  const auto count_rows = [](const KeyIndex& index) { return index.GetGrouping().GetShape().row_count; };
  const size_t common_row_count = count_rows(*inputs[0].index->GetParent());
  if (!context.GetDecisions().ChooseBoolean(
          {DecisionKind::kMethod, "join in the groups of one input"},
          common_row_count <= count_rows(*inputs[0].index) + count_rows(*inputs[1].index)))
    return;
  const auto estimate_bytes = [&](size_t moved_side) {
    const std::vector<Block>& blocks = inputs[moved_side].blocks;
    return EstimatePermutation(blocks.size() * common_row_count, GetRowBitWidth(blocks)).bytes +
           kConsumerBytesPerRow * count_rows(*inputs[1 - moved_side].index);
  };
  const size_t moved_side = type == JoinType::kInner && estimate_bytes(0) < estimate_bytes(1) ? 0 : 1;
  inputs[moved_side] = MoveToSiblingIndex(inputs[moved_side], inputs[1 - moved_side].index);
  context.AddStep("secret: move the totals of one input to the groups of the other");
}

}  // namespace

SecretTable JoinTables(SecureContext& context, const PlanPtr& node, std::array<SecretTable, 2> inputs,
                       const JoinOptions& options) {
  if (!options.secondary_key) AlignTotals(context, node, inputs);
  MoveToCommonIndex(inputs);
  if (options.secondary_key) {
    SecretTable& indexed = inputs[1 - options.secondary_key->input];
    indexed = MoveToRootIndex(indexed);
  }
  const JoinType type = node->GetIf<Join>()->type;
  if (type == JoinType::kFull) {
    // Neither side's key columns hold the key in all rows.
    if (std::optional<Block> merged = MergeAlignedInputs(context, node, inputs))
      return {{*merged}, inputs[0].index, std::vector<ColumnSet>(inputs[0].key_columns.size())};
    return UniteTables({JoinByCheapestMethod(context, JoinType::kLeft, node, inputs, {}, {0}),
                        JoinByCheapestMethod(context, JoinType::kFull, node, inputs, {}, {1})});
  }
  if (type != JoinType::kInner) return JoinByCheapestMethod(context, type, node, inputs, options, {0});
  const std::vector<size_t> probe_sides = options.requires_probe_side
                                              ? std::vector{options.preferred_probe_side.value()}
                                              : std::vector<size_t>{0, 1};
  return MergeKnownCases(context, node,
                         JoinByCheapestMethod(context, type, node, inputs, options, probe_sides));
}

}  // namespace tercet
