// Splits the build side of a many-to-many equi-join into slots, so that each slot is a lookup by the key.
//
// An oblivious sort numbers the rows of each key, and slot i has each key's i-th row. The join's output then
// has kMaxRankedRowCount rows per probe row, where a nested loop has one per build row. Opens what SortWindow
// opens.

#include <algorithm>
#include <format>
#include <limits>

#include "secure/joins/slot_lookup.h"
#include "secure/row_sort.h"
#include "secure/windows/window_sort.h"

namespace tercet {
namespace {

// The most build rows per key. A probe row whose key has more fails the query with
// ErrorClass::kBoundExceeded.
constexpr size_t kMaxRankedRowCount = 32;
constexpr ColumnId kRankColumn = std::numeric_limits<ColumnId>::max();

// The rows of `blocks`, with an additional column that numbers the valid rows with equal `keys`.
Block RankRowsByKey(SecureContext& context, const std::vector<Block>& blocks,
                    std::vector<ExpressionPtr> keys) {
  const Block block = DistributeForSort(context, {ConcatenateBlocks(context.GetBuilder(), blocks)}).front();
  auto [ranked, frames, unsort] =
      SortWindow(context, block, {.partitions = std::move(keys)}, RowScope::kTable);
  ranked.columns[kRankColumn] =
      MakeArithmeticValue(frames.CountRows(kUpToCurrentRow), kBigintType, {1, frames.GetMaxRowCount()});
  return ranked;
}

// The last slot has a row for exactly the keys that exceed kMaxRankedRowCount.
std::vector<Slot> SplitByRank(const SecureContext& context, Block ranked) {
  const RowOperations rows = context.GetRows(ranked.shape);
  SecretValue ranks = ranked.columns.at(kRankColumn);
  ranks.bits = rows.GetBits(ranks);
  ranks.arithmetic.reset();
  ranked.columns.erase(kRankColumn);
  std::vector<std::vector<Block>> slots;
  for (size_t rank = 1; rank <= kMaxRankedRowCount + 1; ++rank) {
    const SecretValue has_rank = rows.Compare("=", ranks, MakeConstantValue(BigInt(rank), kBigintType));
    slots.emplace_back(1, ranked).front().is_valid = Conjoin(ranked.is_valid, rows.TestTrue(has_rank));
  }
  return slots;
}

class RankedJoin final : public JoinMethod {
 public:
  explicit RankedJoin(const JoinRequest& request) : request_(request) {}

  JoinEstimate EstimateCost() const override {
    JoinEstimate estimate = EstimateLookupBySort(request_, kMaxRankedRowCount);
    estimate.cost = estimate.cost + EstimateSort(CountRows(request_.build.blocks), request_.GetKeyBitWidth());
    return estimate;
  }

  JoinCandidates FindCandidates() const override {
    SecureContext& context = request_.context;
    JoinCandidates result = request_.MakeCandidates(
        request_.equalities,
        std::format(
            "by an oblivious sort of {} and {} rows; fails if a matched key has more than {} of the latter",
            CountRows(request_.probe.blocks), CountRows(request_.build.blocks), kMaxRankedRowCount));
    std::vector<ExpressionPtr> keys;
    std::ranges::transform(request_.equalities, std::back_inserter(keys), &KeyPair::build);
    result.blocks =
        LookUpBySort(request_, {RankRowsByKey(context, request_.build.blocks, std::move(keys))},
                     [&](const std::vector<Block>& blocks) { return SplitByRank(context, blocks.front()); });
    for (auto& [probe, candidates] : result.blocks) {
      // The slots have equal constants, so a probe block has a candidate from each slot or from none.
      if (candidates.empty()) continue;
      context.AddError(
          {ErrorClass::kBoundExceeded, probe.shape, Conjoin(probe.is_valid, candidates.back().is_valid)});
      candidates.pop_back();
    }
    return result;
  }

 private:
  const JoinRequest& request_;
};

}  // namespace

// The method can fail at run time, so it applies only if no other one does. The smaller side is less likely
// to have too many rows per key.
std::unique_ptr<JoinMethod> PlanRankedJoin(const JoinRequest& request) {
  if (request.equalities.empty()) return nullptr;
  const auto has_other_method = [](const JoinRequest& side) {
    return side.FitsNestedLoop() || PlanIndexJoin(side) || PlanSecondaryKeyJoin(side) ||
           PlanBroadcastJoin(side) || PlanSortJoin(side);
  };
  if (has_other_method(request)) return nullptr;
  if (request.node->GetIf<Join>()->type == JoinType::kInner) {
    const JoinRequest swapped(request.context, request.node, request.build, request.probe,
                              1 - request.probe_side, request.options);
    if (CountRows(request.build.blocks) > CountRows(request.probe.blocks) || has_other_method(swapped))
      return nullptr;
  }
  return std::make_unique<RankedJoin>(request);
}

}  // namespace tercet
