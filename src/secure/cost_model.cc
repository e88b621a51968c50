#include "secure/cost_model.h"

#include <algorithm>
#include <bit>

#include "plan/analysis/dependency_graph.h"

namespace tercet {
namespace {

// The queries of a batch wait for their rounds at the same time, so each pays this fraction of a round.
constexpr uint64_t kConcurrentQueryCount = 32;

}  // namespace

Cost operator+(Cost first, Cost second) {
  return {AddBounds(first.bytes, second.bytes), AddBounds(first.rounds, second.rounds)};
}

Cost operator*(uint64_t count, Cost cost) {
  return {MultiplyBounds(count, cost.bytes), count == 0 ? 0 : cost.rounds};
}

uint64_t ConvertToBytes(Cost cost, const Network& network) {
  return AddBounds(cost.bytes,
                   MultiplyBounds(cost.rounds, network.GetBytesPerRound() / kConcurrentQueryCount));
}

uint64_t GetRowBitWidth(const std::vector<Block>& blocks, const ColumnSet& excluded_columns) {
  uint64_t bit_width = 1;
  for (const auto& [column, value] : blocks.front().columns) {
    if (!excluded_columns.contains(column) && !IsConstantPerBlock(blocks, column))
      bit_width += GetEncodedRange(value.type, UniteColumnBounds(blocks, column)).GetBitWidth();
  }
  return bit_width;
}

uint64_t GetColumnBitWidth(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns) {
  uint64_t bit_width = 0;
  for (const ColumnId column : columns) {
    const ValueBounds bounds = UniteColumnBounds(blocks, column);
    bit_width += GetEncodedRange(blocks.front().columns.at(column).type, bounds).GetBitWidth() +
                 (bounds.is_nullable ? 1 : 0);
  }
  return bit_width;
}

Cost EstimateTransfer(uint64_t word_count, uint64_t bit_width, uint64_t round_count) {
  return {MultiplyBounds(word_count, bit_width) / 8, round_count};
}

Cost EstimatePermutation(uint64_t row_count, uint64_t bit_width) {
  return EstimateTransfer(row_count, 2 * bit_width);
}

Cost EstimateMask(uint64_t row_count, uint64_t bit_width) {
  return EstimateTransfer(row_count, 3 * bit_width);
}

Cost EstimateComparison(uint64_t row_count, uint64_t bit_width) {
  return EstimateTransfer(row_count, 3 * bit_width, std::bit_width(bit_width) + 1);
}

Cost EstimateSort(uint64_t row_count, uint64_t key_bit_width) {
  const uint64_t index_bit_width = std::bit_width(row_count);
  const Cost radix_sort = EstimateTransfer(row_count, 8 * key_bit_width * index_bit_width, 5 * key_bit_width);
  const Cost pass = EstimateComparison(row_count, key_bit_width + index_bit_width);
  const Cost comparison_sort{MultiplyBounds(pass.bytes, index_bit_width + 2), pass.rounds * index_bit_width};
  return std::ranges::min(radix_sort, comparison_sort, {}, &Cost::bytes);
}

Cost EstimateGrouping(uint64_t row_count, uint64_t key_bit_width) {
  // GroupByEquality sorts by a hash of a wider key. The validity and the compaction cost as much as two
  // planes.
  constexpr uint64_t kMaxSortedBitWidth = 54;
  return EstimateSort(row_count, std::min(key_bit_width, kMaxSortedBitWidth) + 2);
}

}  // namespace tercet
