// Forms the pairs of a many-to-many equi-join, up to a bound on their total. No key has a limit of its own.
//
// A sort of both inputs by the key numbers the build rows, and gives each probe row the range of its matches.
// Prefix sums then assign consecutive output rows to each probe row, and two gathers fetch each output row's
// probe row and build row (compare Krastnikov, Kerschbaum and Stebila, PVLDB 13(11), 2020). It opens only
// what its three sorts and one placement open.
#include <algorithm>
#include <bit>
#include <format>
#include <numeric>

#include "plan/analysis/assumed_bounds.h"
#include "plan/analysis/published_bounds.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/joins/slot_lookup.h"
#include "secure/sorted_gather.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// What the join and the operators above it are assumed to send.
constexpr uint64_t kBytesPerPair = 16000;
constexpr uint64_t kPairsPerPartition = uint64_t{1} << 20;

// Among the rows of one key, a probe row precedes the build rows that it is paired with.
struct BlockOrder {
  std::vector<Block> build_blocks;
  std::vector<size_t> first_matches;  // by probe block: the index of the first build block that can match
  uint64_t pair_bound = kUnbounded;
};

// The owner of the rows of `block`, if the constant of an owner column of `plan` tells it.
std::optional<std::string> FindBlockOwner(PlanAnalyzer& analyzer, const PlanPtr& plan, const Block& block) {
  for (const auto& [column, values] : analyzer.GetPlacement(plan).owner_columns) {
    for (const auto& [owner, value] : values) {
      if (block.columns.at(column).constant == value) return owner;
    }
  }
  return std::nullopt;
}

BlockOrder OrderBlocks(const JoinRequest& request, bool is_reversed) {
  PlanAnalyzer& analyzer = request.context.GetAnalyzer();
  const ExpressionPtr& condition = request.node->GetIf<Join>()->condition;
  BlockOrder order{.build_blocks = request.build.blocks};
  if (is_reversed) std::ranges::reverse(order.build_blocks);
  std::set<std::array<std::optional<std::string>, 2>> owner_pairs;
  for (const Block& probe : request.probe.blocks) {
    auto build = std::ranges::find_if(order.build_blocks, [&](const Block& block) {
      return CanMatch(request.context, probe, block, SplitConjunction(condition));
    });
    order.first_matches.push_back(build - order.build_blocks.begin());
    for (; build != order.build_blocks.end(); ++build) {
      owner_pairs.insert({FindBlockOwner(analyzer, request.probe_plan, probe),
                          FindBlockOwner(analyzer, request.build_plan, *build)});
    }
  }
  const EquiJoinKeys keys = GetEquiJoinKeys(condition, request.probe_plan, request.build_plan);
  uint64_t norm_bound = 0;
  for (const auto& [probe_owner, build_owner] : owner_pairs) {
    norm_bound =
        AddBounds(norm_bound,
                  MultiplyBounds(BoundGroupSizeNorm(request.probe_plan, keys.left, analyzer, probe_owner),
                                 BoundGroupSizeNorm(request.build_plan, keys.right, analyzer, build_owner)));
  }
  const PlanPtr pairs =
      MakeJoin(JoinType::kInner, request.probe_plan, request.build_plan, MakeConjunction(keys.conjuncts));
  order.pair_bound = std::max<uint64_t>(std::min(norm_bound, analyzer.GetRowBound(pairs)), 1);
  return order;
}

// True if every pair with equal keys yields at least one row of the answer.
bool ArePairsReleased(const JoinRequest& request) {
  const Join& join = *request.node->GetIf<Join>();
  if (request.context.HasResultLimit() || join.type > JoinType::kFull ||
      SplitConjunction(join.condition).size() > request.equalities.size())
    return false;
  for (PlanPtr node = request.context.GetResultRows(); node != request.node; node = node->inputs.front()) {
    const auto* outer_join = node->GetIf<Join>();
    if (node->GetIf<Project>() == nullptr && (outer_join == nullptr || outer_join->type != JoinType::kLeft))
      return false;
  }
  return true;
}

class ExpansionJoin final : public JoinMethod {
 public:
  explicit ExpansionJoin(const JoinRequest& request)
      : request_(request),
        context_(request.context),
        builder_(context_.GetBuilder()),
        row_count_(CountRows(request.probe.blocks) + CountRows(request.build.blocks)),
        order_(std::ranges::min(OrderBlocks(request, false), OrderBlocks(request, true), {},
                                &BlockOrder::pair_bound)),
        pair_count_(order_.pair_bound) {
    const Limits& limits = context_.GetAnalyzer().GetCatalog().federation.limits;
    if (limits.max_result_rows < pair_count_ && ArePairsReleased(request)) {
      pair_count_ = order_.pair_bound = limits.max_result_rows;
      overflow_class_ = ErrorClass::kTooManyRows;
      return;
    }
    if (pair_count_ > limits.max_bytes / kBytesPerPair)
      pair_count_ = AssumeJoinBound(limits, pair_count_, row_count_);
  }

  bool HasUsableBound() const { return pair_count_ <= kMaxJoinPairs; }

  JoinEstimate EstimateCost() const override {
    const uint64_t gathered_rows = row_count_ + pair_count_;
    const Cost gather = EstimateSort(gathered_rows, std::bit_width(gathered_rows) + 1);
    const uint64_t bit_width = GetRowBitWidth(request_.probe.blocks) + request_.GetPayloadBitWidth();
    return {.cost = EstimateSort(row_count_, request_.GetKeyBitWidth()) + gather + gather +
                    12 * EstimatePermutation(gathered_rows, bit_width),
            .pair_count = pair_count_};
  }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result = request_.MakeCandidates(
        request_.equalities,
        std::format("by an expansion of {} and {} rows to {} pairs{}", CountRows(request_.probe.blocks),
                    CountRows(request_.build.blocks), pair_count_,
                    pair_count_ < order_.pair_bound
                        ? "; more pairs fail the query (limits.max_join_expansion)"
                        : ""));
    std::vector<Block> sides = DistributeForSort(context_, {RankSide(true), RankSide(false)});
    const Block keys = ConcatenateBlocks(
        builder_, {EvaluateKeys(sides[0], &KeyPair::probe), EvaluateKeys(sides[1], &KeyPair::build)});
    const RowOperations rows = context_.GetRows(keys.shape);
    std::vector<ColumnId> key_columns(request_.equalities.size());
    std::iota(key_columns.begin(), key_columns.end(), 0);
    const ValueId key = BuildEqualityKey(context_, keys, key_columns, RowScope::kTable);
    const RowSort sort(builder_, rows.ConcatenateBits({rows.GetSortKey(keys.columns.at(kRankColumn)), key}),
                       RowScope::kTable);
    const auto sort_side = [&](size_t side, ValueId value) {
      const ValueId placed = builder_.AddRows(
          {{.count = side * sides[0].shape.row_count}, {value, sides[side].shape.row_count}});
      return sort.Sort(PadRows(builder_, placed, keys.shape.row_count));
    };
    const auto test_side = [&](size_t side) {
      return sort_side(side, SliceRows(builder_, rows.GetBit(keys.is_valid), side * sides[0].shape.row_count,
                                       sides[side].shape.row_count));
    };

    const ValueId is_build = builder_.AddArithmetic(test_side(1), false);
    const ValueId build_ends = SumPrefixes(builder_, is_build, RowScope::kTable);
    const Grouping runs = Grouping::FindRuns(builder_, sort.Sort(key), RowScope::kTable);
    const ValueId run_ends =
        runs.SpreadGroups(builder_.AddMask(rows.GetBit(runs.IsGroup()), runs.TakeLast(build_ends)));
    const ValueId match_counts =
        builder_.AddMask(test_side(0), SubtractVectors(builder_, run_ends, build_ends));
    const ValueId starts =
        SubtractVectors(builder_, SumPrefixes(builder_, match_counts, RowScope::kTable), match_counts);

    const ValueId pair_indexes = NumberPairs();
    const Shape shape = builder_.GetShape(pair_indexes);
    const SortedGather probe_gather(context_, starts, pair_indexes, shape.GetTotalRowCount());
    const ValueId offsets = probe_gather.CopyToTargets(SubtractVectors(builder_, build_ends, starts));
    const SortedGather build_gather(context_, SubtractVectors(builder_, build_ends, is_build),
                                    AddVectors(builder_, {pair_indexes, offsets}), CountRows({sides[1]}));
    Block pairs{.shape = shape, .is_valid = TestPairIndexes(pair_indexes, match_counts)};
    for (const size_t side : {0, 1}) {
      sides[side].columns.erase(kRankColumn);
      const RowMap gather = [&](const std::vector<ValueId>& values) {
        return (side == 0 ? probe_gather : build_gather).CopyToTargets(sort_side(side, values.front()));
      };
      pairs.columns.merge(
          MapRows(builder_, {KeepBooleanForms(builder_, sides[side])}, shape, gather).columns);
    }
    // A matching row's key equals the probe row's, so the key need not move.
    for (const KeyPair& pair : request_.equalities) {
      if (IsColumn(pair.build) && pair.build->type.kind != TypeKind::kDouble)
        pairs.columns[pair.build->column] = context_.Evaluate(pairs, pair.probe);
    }
    result.blocks = {{.probe = sides[0]}};
    result.pairs = {std::move(pairs), [&builder = builder_, sort, probe_gather,
                                       row_count = sides[0].shape.row_count](ValueId value) {
                      return SliceRows(builder, sort.Unsort(probe_gather.SumToSources(value)), 0, row_count);
                    }};
    return result;
  }

 private:
  static constexpr ColumnId kRankColumn = std::numeric_limits<ColumnId>::max();

  // The rows of one side, with the rank of their block in the BlockOrder.
  Block RankSide(bool is_probe) const {
    const std::set<size_t> boundaries(order_.first_matches.begin(), order_.first_matches.end());
    std::vector<Block> blocks = is_probe ? request_.probe.blocks : order_.build_blocks;
    for (size_t index = 0; index < blocks.size(); ++index) {
      const auto boundary_count = std::distance(
          boundaries.begin(), boundaries.upper_bound(is_probe ? order_.first_matches[index] : index));
      blocks[index].columns[kRankColumn] =
          MakeConstantValue(BigInt(2 * boundary_count - (is_probe ? 1 : 0)), kBigintType);
    }
    return ConcatenateBlocks(builder_, std::move(blocks));
  }

  // Key i as column i, and the rank. A row is valid if it can match.
  Block EvaluateKeys(const Block& block, ExpressionPtr KeyPair::* side) const {
    Block keys{block.shape, block.is_valid, {{kRankColumn, block.columns.at(kRankColumn)}}};
    for (size_t position = 0; position < request_.equalities.size(); ++position) {
      const KeyPair& pair = request_.equalities[position];
      keys.columns[position] = context_.Evaluate(block, pair.*side);
      if (!pair.matches_nulls) keys.is_valid = Conjoin(keys.is_valid, keys.columns[position].not_null);
    }
    return keys;
  }

  // 0, 1, 2, ... in at least pair_count_ rows.
  ValueId NumberPairs() const {
    const size_t partition_count =
        (pair_count_ - 1) / std::min<uint64_t>(context_.GetMaxTaskRows(), kPairsPerPartition) + 1;
    const Shape shape{partition_count, (pair_count_ - 1) / partition_count + 1};
    const ValueId ones = builder_.AddConstant(ShareKind::kArithmetic, shape, {1});
    return builder_.AddLinear({{1, SumPrefixes(builder_, ones, RowScope::kTable)}}, -1);
  }

  // Holds in the output rows that are pairs. More pairs than output rows are an error.
  Condition TestPairIndexes(ValueId pair_indexes, ValueId match_counts) const {
    const Shape shape = builder_.GetShape(pair_indexes);
    const BigInt capacity = shape.GetTotalRowCount();
    const ValueId total = SumPartitions(builder_, builder_.AddRowSum(match_counts));
    const SecretValue exact_total =
        MakeArithmeticValue(total, kHugeintType, {0, BigInt(row_count_) * row_count_});
    context_.AddError(
        {overflow_class_,
         {},
         context_.GetRows({}).TestLessValues(MakeConstantValue(capacity, kHugeintType), exact_total)});
    const SecretValue totals =
        MakeArithmeticValue(RepeatScalar(builder_, total, shape), kBigintType, {0, capacity});
    return context_.GetRows(shape).TestLessValues(
        MakeArithmeticValue(pair_indexes, kBigintType, {0, capacity}), totals);
  }

  const JoinRequest& request_;
  SecureContext& context_;
  ProgramBuilder& builder_;
  uint64_t row_count_;  // of both inputs
  BlockOrder order_;
  uint64_t pair_count_;
  ErrorClass overflow_class_ = ErrorClass::kBoundExceeded;
};

}  // namespace

std::unique_ptr<JoinMethod> PlanExpansionJoin(const JoinRequest& request) {
  if (request.equalities.empty() || request.IsBuildUnique(request.equalities) || PlanIndexJoin(request))
    return nullptr;
  auto method = std::make_unique<ExpansionJoin>(request);
  return method->HasUsableBound() ? std::move(method) : nullptr;
}

}  // namespace tercet
