#include "secure/operators/ranked_build.h"

#include <limits>

#include "secure/operators/window_sort.h"
#include "secure/row_sort.h"

namespace tercet {
namespace {

constexpr ColumnId kRankColumn = std::numeric_limits<ColumnId>::max();

}  // namespace

Block RankRowsByKey(SecureContext& context, const std::vector<Block>& blocks,
                    std::vector<ExpressionPtr> keys) {
  const Block block = DistributeForSort(context, {ConcatenateBlocks(context.GetBuilder(), blocks)}).front();
  auto [ranked, frames] = SortWindow(context, block, {.partitions = std::move(keys)}, RowScope::kTable);
  ranked.columns[kRankColumn] =
      MakeArithmeticValue(frames.CountRows(kUpToCurrentRow), kBigintType, {1, frames.GetMaxRowCount()});
  return ranked;
}

std::vector<std::vector<Block>> SplitByRank(const SecureContext& context, Block ranked) {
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

}  // namespace tercet
