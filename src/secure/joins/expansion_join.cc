// Forms the pairs of a many-to-many equi-join, up to a bound on their total. No key has a limit of its own.
//
// A sort of both inputs by the key numbers the build rows, and gives each probe row the range of its matches.
// Prefix sums then assign consecutive output rows to each probe row, and two gathers fetch each output row's
// probe row and build row (compare Krastnikov, Kerschbaum and Stebila, PVLDB 13(11), 2020). It opens only
// what its three sorts and one placement open.
//
// Within partitions, the pairs need no sort: each class of probe blocks that have the same matching build
// blocks gets a copy of those, so that a key's pairs in a class are a ProductExpansion.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "plan/analysis/assumed_bounds.h"
#include "plan/analysis/published_bounds.h"
#include "plan/expression_traits.h"
#include "plan/plan_rewriting.h"
#include "secure/joins/index_lookup.h"
#include "secure/joins/join_keys.h"
#include "secure/joins/product_expansion.h"
#include "secure/joins/sorted_sides.h"
#include "secure/partition_capacity.h"
#include "secure/sorted_gather.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// With more padding of the pairs, sorts across partitions are cheaper.
constexpr uint64_t kMaxPaddingFactor = 3;
constexpr uint64_t kPairsPerPartition = uint64_t{1} << 20;

// Among the rows of one key, a probe row precedes the build rows that it is paired with.
struct BlockOrder {
  bool is_reversed = false;           // of the build blocks
  std::vector<size_t> first_matches;  // by probe block: the index of the first build block that can match
  uint64_t pair_bound = kUnbounded;
  uint64_t pairs_per_key = 0;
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
  BlockOrder order{is_reversed};
  std::vector<Block> build_blocks = request.build.blocks;
  if (is_reversed) std::ranges::reverse(build_blocks);
  std::set<std::array<std::optional<std::string>, 2>> owner_pairs;
  const ConstantMatcher matcher(request.context, condition, request.probe.blocks, build_blocks);
  for (const Block& probe : request.probe.blocks) {
    auto build = std::ranges::find_if(build_blocks, [&](const Block& block) {
      return matcher.CanMatch(order.first_matches.size(), &block - build_blocks.data());
    });
    order.first_matches.push_back(build - build_blocks.begin());
    for (; build != build_blocks.end(); ++build) {
      owner_pairs.insert({FindBlockOwner(analyzer, request.probe_plan, probe),
                          FindBlockOwner(analyzer, request.build_plan, *build)});
    }
  }
  const EquiJoinKeys keys = GetEquiJoinKeys(condition, request.probe_plan, request.build_plan);
  uint64_t norm_bound = 0;
  for (const auto& [probe_owner, build_owner] : owner_pairs) {
    if (request.GetSortScope() == RowScope::kPartition)
      order.pairs_per_key = AddBounds(
          order.pairs_per_key,
          MultiplyBounds(analyzer.GetGroupSizeBound(request.probe_plan, request.probe.join_partitioning.key,
                                                    probe_owner),
                         analyzer.GetGroupSizeBound(request.build_plan, request.build.join_partitioning.key,
                                                    build_owner)));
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
  return !request.context.HasResultLimit() && join.type <= JoinType::kFull &&
         SplitConjunction(join.condition).size() == request.equalities.size() &&
         ReachesRootInEveryRow(request.node, request.context.GetResultRows());
}

// The columns that are constant in each of `blocks`, and equal exactly in those with equal `classes`.
ColumnSet FindClassColumns(const std::vector<Block>& blocks, const std::vector<size_t>& classes) {
  ColumnSet columns;
  for (const auto& [column, value] : blocks.front().columns) {
    if (value.type.kind == TypeKind::kDouble || !IsConstantPerBlock(blocks, column)) continue;
    const std::vector<std::vector<size_t>> groups = GroupByConstants(blocks, {column});
    const auto has_one_class = [&](const std::vector<size_t>& indexes) {
      return std::ranges::all_of(indexes,
                                 [&](size_t index) { return classes[index] == classes[indexes[0]]; });
    };
    if (groups.size() == std::set(classes.begin(), classes.end()).size() &&
        std::ranges::all_of(groups, has_one_class))
      columns.insert(column);
  }
  return columns;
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
    const uint64_t input_bound = AddBounds(context_.GetAnalyzer().GetRowBound(request.probe_plan),
                                           context_.GetAnalyzer().GetRowBound(request.build_plan));
    if (!CanAffordPairs(limits, pair_count_))
      pair_count_ = AssumeJoinBound(limits, pair_count_, std::min(row_count_, input_bound));
    is_assumed_ = pair_count_ < order_.pair_bound;
    if (request.GetSortScope() == RowScope::kPartition && HasUsableBound()) PadPartitions(limits);
  }

  bool HasUsableBound() const { return pair_count_ <= kMaxJoinPairs; }

  JoinEstimate EstimateCost() const override {
    const uint64_t gathered_rows = row_count_ + pair_count_;
    const Cost gather = EstimateSort(gathered_rows, std::bit_width(gathered_rows) + 1);
    const uint64_t bit_width = GetRowBitWidth(request_.probe.blocks) + request_.GetPayloadBitWidth();
    // Any affordable method that cannot fail is better.
    const Cost penalty{is_assumed_ ? context_.GetAnalyzer().GetCatalog().federation.limits.max_bytes : 0};
    return {.cost = penalty + EstimateSort(row_count_, request_.GetKeyBitWidth()) + gather + gather +
                    12 * EstimatePermutation(gathered_rows, bit_width),
            .pair_count = pair_count_};
  }

  JoinCandidates FindCandidates() const override {
    JoinCandidates result = request_.MakeCandidates(
        request_.equalities,
        fmt::format("by an expansion of {} and {} rows to {} pairs{}", CountRows(request_.probe.blocks),
                    CountRows(request_.build.blocks), pair_count_,
                    scope_ == RowScope::kPartition ? ", in each partition" : ""));
    if (is_assumed_) context_.AddAssumption("more pairs");
    JoinKeys join_keys = AppendJoinKeys(request_, scope_);
    if (order_.is_reversed) std::ranges::reverse(join_keys.sides[1]);
    if (scope_ == RowScope::kPartition &&
        request_.probe.join_partitioning.key.size() == request_.equalities.size()) {
      AdjacentKey& key = result.adjacent_keys.emplace_back();
      for (const KeyPair& pair : request_.equalities)
        key.columns.push_back({pair.probe->column, pair.build->column});
    }
    FormedPairs pairs = ChooseProducts() ? FormProducts(join_keys, result) : GatherPairs(join_keys, result);
    // A matching row's key equals the probe row's, so the key need not move.
    for (const KeyPair& pair : request_.equalities) {
      if (IsColumn(pair.build) && pair.build->type.kind != TypeKind::kDouble)
        pairs.rows.columns[pair.build->column] = context_.Evaluate(pairs.rows, pair.probe);
    }
    result.pairs = std::move(pairs);
    return result;
  }

 private:
  bool ChooseProducts() const {
    if (scope_ != RowScope::kPartition) return false;
    uint64_t row_count = CountRows(request_.probe.blocks);
    for (const size_t first : ListClasses()) {
      for (size_t index = first; index < request_.build.blocks.size(); ++index)
        row_count += request_.build.blocks[GetBuildIndex(index)].shape.GetTotalRowCount();
    }
    return row_count > CountRows(request_.probe.blocks) &&
           (row_count + pair_count_) / GetInputPartitionCount() < context_.GetMaxTaskRows() &&
           context_.GetDecisions().ChooseBoolean({DecisionKind::kMethod, "products of classes"},
                                                 row_count <= row_count_ + pair_count_ / 2);
  }

  // The first matching build block of each class of probe blocks, ascending.
  std::set<size_t> ListClasses() const { return {order_.first_matches.begin(), order_.first_matches.end()}; }

  // The index in request_.build of the block at `index` of the BlockOrder.
  size_t GetBuildIndex(size_t index) const {
    return order_.is_reversed ? request_.build.blocks.size() - 1 - index : index;
  }

  // The pairs ascend by key, class, build block, build row and probe row.
  FormedPairs FormProducts(const JoinKeys& join_keys, JoinCandidates& result) const {
    const auto make_index = [](size_t index) { return MakeConstantValue(BigInt(index), kBigintType); };
    std::vector<Block> probe_blocks = join_keys.sides[0];
    for (size_t index = 0; index < probe_blocks.size(); ++index)
      probe_blocks[index].columns[kRankColumn] = make_index(order_.first_matches[index]);
    std::vector<Block> copies;
    std::vector<Block> block_numbers;
    for (const size_t first : ListClasses()) {
      for (size_t index = first; index < join_keys.sides[1].size(); ++index) {
        copies.emplace_back(join_keys.sides[1][index]).columns[kRankColumn] = make_index(first);
        block_numbers.push_back({.shape = copies.back().shape, .columns = {{0, make_index(index)}}});
      }
    }
    const SortedSides sorted(context_,
                             {ConcatenateBlocks(builder_, probe_blocks), ConcatenateBlocks(builder_, copies)},
                             join_keys.columns, scope_);
    const ProductExpansion expansion(context_, Grouping::FindRuns(builder_, sorted.GetRankedKey()),
                                     sorted.TestSide(0), sorted.TestSide(1),
                                     pair_count_ / GetInputPartitionCount(), overflow_class_);
    const ValueId is_pair = expansion.CopyBuildRows(sorted.TestSide(1));
    Block pairs{.shape = builder_.GetShape(is_pair), .is_valid = {.terms = {is_pair}}};
    sorted.CopyColumns(pairs, [&](size_t side, ValueId value) {
      return side == 0 ? expansion.CopyProbeRows(value) : expansion.CopyBuildRows(value);
    });
    if (!result.adjacent_keys.empty()) {
      const Block numbers = ConcatenateBlocks(builder_, block_numbers);
      const ValueId number =
          sorted.SortSide(1, context_.GetRows(numbers.shape).GetSortKey(numbers.columns.at(0)));
      const RowOperations rows = context_.GetRows(pairs.shape);
      const ValueId ranked_key = expansion.CopyBuildRows(sorted.GetRankedKey());
      DescribeRuns({rows.ConcatenateBits({is_pair, expansion.CopyBuildRows(sorted.GetKey())}),
                    rows.ConcatenateBits({is_pair, ranked_key}),
                    rows.ConcatenateBits({is_pair, ranked_key, expansion.CopyBuildRows(number)})},
                   result.adjacent_keys);
    }
    result.blocks = {{.probe = sorted.GetProbeRows()}};
    result.method += ", without sorting them";
    return {std::move(pairs), [sorted, expansion](ValueId value) {
              return sorted.UnsortProbeRows(expansion.SumByProbeRow(value));
            }};
  }

  // `run_keys` identify the key of a pair, also its class, and also its build block. `keys` has the join key.
  void DescribeRuns(const std::array<ValueId, 3>& run_keys, std::vector<AdjacentKey>& keys) const {
    const std::vector<uint64_t>& probe_counts = request_.probe.join_partitioning.key_counts;
    const std::vector<uint64_t>& build_counts = request_.build.join_partitioning.key_counts;
    std::map<size_t, uint64_t> class_counts;
    for (size_t index = 0; index < probe_counts.size(); ++index)
      class_counts[order_.first_matches[index]] =
          AddBounds(class_counts[order_.first_matches[index]], probe_counts[index]);
    const auto get_capacity = [&](uint64_t probe_count, uint64_t build_count) {
      return GetPartitionCapacity(std::min({probe_count, build_count, row_count_}), GetInputPartitionCount());
    };
    const uint64_t build_count =
        std::reduce(build_counts.begin(), build_counts.end(), uint64_t{0}, AddBounds);
    // The padding is one more run.
    std::array<size_t, 3> run_counts = {1, 1, 1};
    run_counts[0] += get_capacity(
        std::reduce(probe_counts.begin(), probe_counts.end(), uint64_t{0}, AddBounds), build_count);
    for (const auto& [first, class_count] : class_counts) {
      run_counts[1] += get_capacity(class_count, build_count);
      for (size_t index = first; index < build_counts.size(); ++index)
        run_counts[2] += get_capacity(class_count, build_counts[GetBuildIndex(index)]);
    }
    std::vector<size_t> block_indexes(build_counts.size());
    std::iota(block_indexes.begin(), block_indexes.end(), 0);
    keys.front().runs = {run_keys[0], run_counts[0]};
    for (const ColumnSet& aliases : {FindClassColumns(request_.probe.blocks, order_.first_matches),
                                     FindClassColumns(request_.build.blocks, block_indexes)}) {
      AdjacentKey key{keys.back().columns, RowRuns{run_keys.at(keys.size()), run_counts.at(keys.size())}};
      key.columns.push_back(aliases);
      keys.push_back(std::move(key));
    }
  }

  // The pairs ascend by key, probe row and build row.
  FormedPairs GatherPairs(const JoinKeys& join_keys, JoinCandidates& result) const {
    std::vector<Block> sides = {RankSide(join_keys.sides[0], true), RankSide(join_keys.sides[1], false)};
    if (scope_ == RowScope::kTable) sides = DistributeForSort(context_, std::move(sides));
    const SortedSides sorted(context_, sides, join_keys.columns, scope_);
    const RowOperations rows = context_.GetRows(builder_.GetShape(sorted.GetKey()));
    const ValueId is_build = builder_.AddArithmetic(sorted.TestSide(1), false);
    const ValueId build_ends = SumPrefixes(builder_, is_build, scope_);
    const Grouping runs = Grouping::FindRuns(builder_, sorted.GetKey(), scope_);
    const ValueId run_ends =
        runs.SpreadGroups(builder_.AddMask(rows.GetBit(runs.IsGroup()), runs.TakeLast(build_ends)));
    const ValueId match_counts =
        builder_.AddMask(sorted.TestSide(0), SubtractVectors(builder_, run_ends, build_ends));
    const ValueId starts =
        SubtractVectors(builder_, SumPrefixes(builder_, match_counts, scope_), match_counts);

    const ValueId pair_indexes = NumberPairs();
    const Shape shape = builder_.GetShape(pair_indexes);
    const SortedGather probe_gather =
        scope_ == RowScope::kPartition
            ? SortedGather(context_, starts, shape.row_count)
            : SortedGather(context_, starts, pair_indexes, shape.GetTotalRowCount(), scope_);
    const ValueId offsets = probe_gather.CopyToTargets(SubtractVectors(builder_, build_ends, starts));
    const SortedGather build_gather(context_, SubtractVectors(builder_, build_ends, is_build),
                                    AddVectors(builder_, {pair_indexes, offsets}),
                                    CountScopeRows(sides[1].shape), scope_);
    Block pairs{.shape = shape, .is_valid = TestPairIndexes(pair_indexes, match_counts)};
    sorted.CopyColumns(pairs, [&](size_t side, ValueId value) {
      return (side == 0 ? probe_gather : build_gather).CopyToTargets(value);
    });
    result.blocks = {{.probe = sorted.GetProbeRows()}};
    return {std::move(pairs), [sorted, probe_gather](ValueId value) {
              return sorted.UnsortProbeRows(probe_gather.SumToSources(value));
            }};
  }

  // Keeps the pairs in the partitions of their keys, if they fit.
  void PadPartitions(const Limits& limits) {
    const size_t partition_count = GetInputPartitionCount();
    const uint64_t mean = (pair_count_ - 1) / partition_count + 1;
    uint64_t capacity = GetPartitionCapacity(pair_count_, partition_count, order_.pairs_per_key);
    const bool assumes_even_partitions = capacity > kMaxPaddingFactor * mean;
    if (assumes_even_partitions) capacity = mean;
    if ((assumes_even_partitions && (!is_assumed_ || CanAffordPairs(limits, row_count_))) ||
        capacity + row_count_ / partition_count > limits.max_task_rows)
      return;
    scope_ = RowScope::kPartition;
    pair_count_ = capacity * partition_count;
    if (!is_assumed_) overflow_class_ = ErrorClass::kPartitionOverflow;
  }

  size_t GetInputPartitionCount() const { return request_.probe.blocks.front().shape.partition_count; }
  size_t CountScopeRows(Shape shape) const {
    return scope_ == RowScope::kTable ? shape.GetTotalRowCount() : shape.row_count;
  }

  // The rows of one side, with the rank of their block in the BlockOrder.
  Block RankSide(std::vector<Block> blocks, bool is_probe) const {
    const std::set<size_t> boundaries = ListClasses();
    for (size_t index = 0; index < blocks.size(); ++index) {
      const auto boundary_count = std::distance(
          boundaries.begin(), boundaries.upper_bound(is_probe ? order_.first_matches[index] : index));
      blocks[index].columns[kRankColumn] =
          MakeConstantValue(BigInt(2 * boundary_count - (is_probe ? 1 : 0)), kBigintType);
    }
    return ConcatenateBlocks(builder_, std::move(blocks));
  }

  // 0, 1, 2, ... in at least pair_count_ rows.
  ValueId NumberPairs() const {
    const size_t partition_count =
        scope_ == RowScope::kPartition
            ? GetInputPartitionCount()
            : (pair_count_ - 1) / std::min<uint64_t>(context_.GetMaxTaskRows(), kPairsPerPartition) + 1;
    const Shape shape{partition_count, (pair_count_ - 1) / partition_count + 1};
    const ValueId ones = builder_.AddConstant(ShareKind::kArithmetic, shape, {1});
    return builder_.AddLinear({{1, SumPrefixes(builder_, ones, scope_)}}, -1);
  }

  // Holds in the output rows that are pairs. More pairs than output rows are an error.
  Condition TestPairIndexes(ValueId pair_indexes, ValueId match_counts) const {
    const Shape shape = builder_.GetShape(pair_indexes);
    const BigInt capacity = CountScopeRows(shape);
    const ValueId total = SumRows(builder_, match_counts, scope_);
    const Shape total_shape = builder_.GetShape(total);
    const SecretValue exact_total =
        MakeArithmeticValue(total, kHugeintType, {0, BigInt(row_count_) * row_count_});
    context_.AddError({overflow_class_, total_shape,
                       context_.GetRows(total_shape)
                           .TestLessValues(MakeConstantValue(capacity, kHugeintType), exact_total)});
    const SecretValue totals =
        MakeArithmeticValue(RepeatSum(builder_, total, shape, scope_), kBigintType, {0, capacity});
    return context_.GetRows(shape).TestLessValues(
        MakeArithmeticValue(pair_indexes, kBigintType, {0, capacity}), totals);
  }

  const JoinRequest& request_;
  SecureContext& context_;
  ProgramBuilder& builder_;
  uint64_t row_count_;  // of both inputs
  BlockOrder order_;
  uint64_t pair_count_;
  bool is_assumed_ = false;
  RowScope scope_ = RowScope::kTable;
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
