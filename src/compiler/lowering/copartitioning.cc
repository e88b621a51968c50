#include "compiler/lowering/copartitioning.h"

#include <algorithm>

#include "compiler/lowering/index_sharing.h"
#include "plan/analysis/assumed_bounds.h"
#include "plan/analysis/dependency_graph.h"
#include "plan/band_condition.h"
#include "plan/plan_rewriting.h"
#include "plan/signed_zero.h"
#include "secure/partition_capacity.h"

namespace tercet {
namespace {

// Padded rows per 100 rows. Partitions grow until they reach the first. Above the second, a sort across
// partitions is cheaper.
constexpr uint64_t kTargetPaddedPercent = 115;
constexpr uint64_t kMaxPaddedPercent = 250;
// Per input row, how many of limits.max_task_rows are reserved for a join's events or pairs.
constexpr uint64_t kBandTaskRowsPerRow = 3;
constexpr uint64_t kExpansionTaskRowsPerRow = 5;
constexpr uint64_t kAssumedRowsPerKey = 64;
// Up to these, a join on a key index costs less than a band join.
constexpr size_t kMaxBandCandidates = 32;
constexpr size_t kMaxBandBlockPairs = 40'000;

// The columns of one type that `node` equates, by input.
std::array<std::vector<ColumnId>, 2> ListJoinKeys(const PlanPtr& node) {
  const EquiJoinKeys equal =
      GetEquiJoinKeys(node->GetIf<Join>()->condition, node->inputs[0], node->inputs[1]);
  std::array<std::vector<ColumnId>, 2> keys;
  for (size_t index = 0; index < equal.left.size(); ++index) {
    const ExpressionPtr& left = equal.left[index];
    const ExpressionPtr& right = equal.right[index];
    if (!IsColumn(left) || !IsColumn(right) || left->type != right->type ||
        !AreEqualValuesIdentical(left->type) ||
        std::ranges::count(keys[0], left->column) + std::ranges::count(keys[1], right->column) > 0)
      continue;
    keys[0].push_back(left->column);
    keys[1].push_back(right->column);
  }
  return keys;
}

// The local subplan that supplies `key` and each row of `plan`, below joins that only look up other rows. May
// be null.
PlanPtr FindRowSource(PlanAnalyzer& analyzer, const PlanPtr& plan, const std::vector<ColumnId>& key) {
  if (analyzer.GetPlacement(plan).placement == Placement::kLocal) return plan;
  const auto* join = plan->GetIf<Join>();
  if (join == nullptr || join->type == JoinType::kFull) return nullptr;
  for (size_t side = 0; side < (join->type == JoinType::kInner ? 2 : 1); ++side) {
    const PlanPtr& rows = plan->inputs[side];
    const PlanPtr& other = plan->inputs[1 - side];
    if (std::ranges::includes(GetColumns(rows), ColumnSet(key.begin(), key.end())) &&
        analyzer.IsUnique(other, GetPlainColumns(GetEquiJoinKeys(join->condition, rows, other).right)))
      return FindRowSource(analyzer, rows, key);
  }
  return nullptr;
}

class JoinPartitioner {
 public:
  JoinPartitioner(PlanAnalyzer& analyzer, const PlanPtr& join)
      : analyzer_(analyzer),
        join_(join),
        keys_(ListJoinKeys(join)),
        sources_{FindRowSource(analyzer, join->inputs[0], keys_[0]),
                 FindRowSource(analyzer, join->inputs[1], keys_[1])} {}

  std::optional<Copartitioning> PartitionSource(const PlanPtr& source, uint64_t partition_rows) {
    const size_t side = std::ranges::find(sources_, source) - sources_.begin();
    if (side == sources_.size() || !sources_[1 - side] || keys_[0].empty()) return std::nullopt;
    const bool is_band = ParseBandCondition(join_, analyzer_).has_value();
    if (PrefersKeyIndex(is_band)) return std::nullopt;
    const Limits& limits = analyzer_.GetCatalog().federation.limits;
    row_count_ = AddBounds(CountListedKeys(analyzer_, sources_[0]), CountListedKeys(analyzer_, sources_[1]));
    const uint64_t max_partition_rows =
        limits.max_task_rows / (is_band ? kBandTaskRowsPerRow : kExpansionTaskRowsPerRow);
    // An expansion also pads its pairs, so it takes the largest partitions.
    const uint64_t target_percent = is_band ? kTargetPaddedPercent : 0;
    for (const bool is_assumed : {false, true}) {
      if (is_assumed && (is_band || limits.max_join_expansion == 0 || CanAffordPairs(limits, row_count_) ||
                         !HasManyRowsPerKey(join_->GetIf<Join>()->condition, join_->inputs[0],
                                            join_->inputs[1], analyzer_)))
        break;
      for (const size_t input : {0, 1})
        rows_per_key_[input] = std::min(BoundOwnerRowsPerKey(analyzer_, sources_[input], keys_[input]),
                                        is_assumed ? kAssumedRowsPerKey : kUnbounded);
      const size_t count = CountPartitions(partition_rows, max_partition_rows, target_percent);
      if (CountPartitionRows(count) <= max_partition_rows && GetPaddedPercent(count) <= kMaxPaddedPercent)
        return Copartitioning{LayOutRows(analyzer_, source, keys_[side]), DescribePartitioning(side),
                              rows_per_key_[side], count, is_assumed};
    }
    return std::nullopt;
  }

  bool PrefersBandJoin() const {
    return !keys_[0].empty() && sources_[0] && sources_[1] && ParseBandCondition(join_, analyzer_) &&
           !PrefersKeyIndex(true);
  }

 private:
  // A key index pairs each row with one candidate per block of the other input.
  bool PrefersKeyIndex(bool is_band) const {
    std::vector<size_t> block_counts;
    for (const size_t side : {0, 1}) {
      if (const std::optional<KeyedRelation> relation = LayOutByKey(analyzer_, sources_[side], keys_[side]))
        block_counts.push_back(relation->pivot_block_count *
                               analyzer_.GetPlacement(sources_[side]).owners.size());
    }
    if (block_counts.empty() || !is_band) return !block_counts.empty();
    // If both dates are constant per block, the compiler discards most pairs of blocks.
    return std::ranges::min(block_counts) <= kMaxBandCandidates ||
           (block_counts.size() == 2 && block_counts[0] * block_counts[1] <= kMaxBandBlockPairs);
  }

  JoinPartitioning DescribePartitioning(size_t side) const {
    JoinPartitioning partitioning{join_, {keys_[side].begin(), keys_[side].end()}};
    for (const std::string& owner : analyzer_.GetPlacement(sources_[side]).owners)
      partitioning.key_counts.push_back(analyzer_.GetDistinctBound(sources_[side], partitioning.key, owner));
    return partitioning;
  }

  uint64_t CountPartitionRows(size_t partition_count) const {
    uint64_t row_count = 0;
    for (const size_t side : {0, 1}) {
      const PlanPtr& input = sources_[side];
      for (const std::string& owner : analyzer_.GetPlacement(input).owners) {
        row_count = AddBounds(row_count, GetPartitionCapacity(BoundSharedRows(analyzer_, input, owner),
                                                              partition_count, rows_per_key_[side]));
      }
    }
    return row_count;
  }

  uint64_t GetPaddedPercent(size_t partition_count) const {
    return MultiplyBounds(100 * partition_count, CountPartitionRows(partition_count)) /
           std::max<uint64_t>(row_count_, 1);
  }

  size_t CountPartitions(uint64_t partition_rows, uint64_t max_partition_rows,
                         uint64_t target_percent) const {
    size_t count = ChoosePartitionCount(row_count_, partition_rows);
    while (count > 1 && GetPaddedPercent(count) > target_percent &&
           CountPartitionRows(count * 7 / 8) <= max_partition_rows)
      count = count * 7 / 8;
    return count;
  }

  PlanAnalyzer& analyzer_;
  const PlanPtr& join_;
  std::array<std::vector<ColumnId>, 2> keys_;
  std::array<PlanPtr, 2> sources_;
  std::array<uint64_t, 2> rows_per_key_{};
  uint64_t row_count_ = 0;  // of both inputs
};

}  // namespace

std::optional<Copartitioning> FindCopartitioning(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                                 const PlanPtr& input, uint64_t partition_rows) {
  for (const PlanPtr& node : ListNodes(plan)) {
    if (node->GetIf<Join>() == nullptr || analyzer.GetPlacement(node).placement != Placement::kSecret)
      continue;
    if (auto result = JoinPartitioner(analyzer, node).PartitionSource(input, partition_rows)) return result;
  }
  return std::nullopt;
}

bool PrefersBandJoin(PlanAnalyzer& analyzer, const PlanPtr& node) {
  return node->GetIf<Join>() != nullptr && JoinPartitioner(analyzer, node).PrefersBandJoin();
}

// Partitions grow as far as their padding requires, so their initial size hardly matters.
bool IsCopartitioned(PlanAnalyzer& analyzer, const PlanPtr& plan, const PlanPtr& input) {
  return FindCopartitioning(analyzer, plan, input, 1).has_value();
}

}  // namespace tercet
