#include "secure/operators/grouping_cost.h"

#include <algorithm>
#include <bit>
#include <set>

#include "secure/operators/reducers.h"

namespace tercet {
namespace {

// In words per row; docs/protocols.md has the protocols.
constexpr uint64_t kIndicatorWords = 3;
constexpr uint64_t kKnownIndicatorWords = 1;
constexpr uint64_t kMaskWords = 5;
constexpr uint64_t kGroupedSumWords = 4;
// In row indexes per row.
constexpr uint64_t kSortIndexesPerBit = 8;
constexpr uint64_t kCompactionIndexes = 12;
// A sort adds about 100 rounds, and indicators may serve other queries too.
constexpr uint64_t kMinimumSavedBits = uint64_t{1} << 31;

}  // namespace

bool IsSortCheaper(const SecureContext& context, const std::vector<Block>& blocks,
                   const std::vector<ColumnId>& columns, const std::vector<Measure>& measures) {
  const size_t group_count = CountDenseGroups(blocks, columns);
  std::set<std::vector<ValueId>> keys_with_indicators;
  uint64_t indicator_bits = 0;  // of one word per indicator
  uint64_t mask_bits = 0;
  uint64_t sort_bits = 0;
  for (const Block& block : blocks) {
    std::vector<ValueId> key;
    Condition applied;
    for (const ColumnId column : columns) {
      key.push_back(context.GetRows(block.shape).GetBits(block.columns.at(column)));
      applied = Conjoin(applied, block.columns.at(column).zero_unless);
    }
    const uint64_t row_count = block.shape.GetTotalRowCount();
    uint64_t ring_width = std::bit_width(row_count);
    // The sort key has one more bit, for the validity.
    sort_bits += row_count * std::bit_width(block.shape.row_count) *
                 (kSortIndexesPerBit * (std::bit_width(group_count - 1) + 1) + kCompactionIndexes);
    for (const Measure& measure : measures) {
      const uint64_t bit_width = measure.bounds.range.GetBitWidth();
      const SecretValue& value = block.columns.at(measure.column.id);
      ring_width = std::max(ring_width, bit_width);
      sort_bits += row_count * bit_width * kGroupedSumWords;
      if (!GetMissingTerms(block.is_valid, Conjoin(applied, value.zero_unless)).IsTrue())
        mask_bits += row_count * bit_width * kMaskWords;
    }
    if (keys_with_indicators.insert(key).second) indicator_bits += row_count * ring_width * group_count;
  }
  const auto saves_enough = [&](uint64_t indicator_words) {
    return sort_bits + kMinimumSavedBits < mask_bits + indicator_words * indicator_bits;
  };
  const auto is_known = [&](ValueId value) {
    return context.GetBuilder().FindKnowingParty(value).has_value();
  };
  return saves_enough(kIndicatorWords) && (saves_enough(kKnownIndicatorWords) ||
                                           !std::ranges::all_of(*keys_with_indicators.begin(), is_known));
}

}  // namespace tercet
