// Evaluates a window whose partitions include the key of its input's index, and keeps that index.
//
// The index yields, by prefix sums, the position of each valid row in an order that keeps a key's rows
// together. A key has at most one row per block, so comparing each row with that many neighbors orders them.
// If the blocks' constants already give the order, such as one block per month, nothing is compared.
#include <algorithm>
#include <bit>
#include <ranges>

#include "plan/expression_traits.h"
#include "secure/equality_key.h"
#include "secure/operators/sort.h"
#include "secure/vectors.h"
#include "secure/windows/keyed_window_layout.h"
#include "secure/windows/window_calls.h"

namespace tercet {
namespace {

// A sort of a partition compares each row about this many times.
constexpr size_t kMaxNeighborCount = 16;
// In row indexes per row: a placement, the prefix sums behind it and the groups' numbers.
constexpr uint64_t kPlacementIndexes = 24;

class IndexWindow {
 public:
  explicit IndexWindow(const WindowRequest& request)
      : request_(request),
        builder_(request.context.GetBuilder()),
        index_(*request.input.index),
        layout_(request) {}

  // The group order has no position among the rows of the parts.
  bool IsApplicable() const {
    return std::ranges::all_of(layout_.classes, [&](const BlockClass& members) {
      return HasOneSpace(members.blocks) ||
             std::ranges::count(members.blocks, index_.GetGroupSpace(), &Block::space) == 0;
    });
  }

  Cost EstimateCost() const {
    Cost cost;
    for (const BlockClass& members : layout_.classes) {
      const uint64_t row_count = CountRows(members.blocks);
      const Cost comparisons =
          std::min(NeedsSort(members) ? members.blocks.size() - 1 : 0, kMaxNeighborCount) *
          EstimateComparison(row_count, request_.GetKeyBitWidth());
      cost.bytes +=
          comparisons.bytes +
          EstimatePermutation(row_count,
                              GetRowBitWidth(members.blocks, GetPlainColumns(request_.window.partitions)))
              .bytes +
          EstimateTransfer(row_count * kPlacementIndexes, std::bit_width(row_count)).bytes;
      cost.rounds = std::max(cost.rounds, comparisons.rounds);
    }
    return cost;
  }

  SecretTable Evaluate() const {
    request_.context.AddStep("secret: window on the " + index_.GetName());
    SecretTable result = request_.input;
    result.blocks.clear();
    for (BlockClass members : layout_.classes) {
      const SortedWindow sorted = SortClass(members);
      const RowMap unsort = [&](const std::vector<ValueId>& values) { return sorted.unsort(values.front()); };
      AppendColumns(builder_,
                    MapRows(builder_, {EvaluateWindowCalls(request_, sorted.rows, sorted.frames)},
                            sorted.rows.shape, unsort),
                    members.blocks);
      std::ranges::move(members.blocks, std::back_inserter(result.blocks));
    }
    return result;
  }

 private:
  // Arithmetic, in the rows of the concatenated blocks.
  struct KeyPositions {
    // The valid rows of earlier keys, and the key's own in earlier spaces and blocks.
    ValueId earlier_rows = 0;
    ValueId key_number = 0;
  };

  bool NeedsSort(const BlockClass& members) const {
    return !members.is_ordered || !layout_.secret_columns.empty();
  }

  ValueId SumEarlierRows(ValueId value) const {
    return ShiftRows(builder_, builder_.AddPrefixSum(value), -1);
  }
  ValueId ListRowIndexes(Shape shape) const {
    return SumEarlierRows(request_.context.GetIndicator(shape, {}));
  }

  KeyPositions LocateKeys(const std::vector<Block>& blocks) const {
    std::map<size_t, std::vector<ValueId>> indicators;
    for (const Block& block : blocks)
      indicators[block.space].push_back(request_.context.GetIndicator(block.shape, block.is_valid));
    std::map<size_t, KeyPositions> spaces;
    if (indicators.size() == 1) {
      spaces[blocks.front().space] = {SumEarlierRows(AddVectors(builder_, indicators.begin()->second)),
                                      ListRowIndexes(blocks.front().shape)};
    } else {
      std::vector<RowSegment> counts;
      for (size_t part = 0; part < index_.GetGroupSpace(); ++part) {
        counts.push_back({.count = index_.GetShape(part).row_count});
        if (indicators.contains(part)) counts.back().source = AddVectors(builder_, indicators.at(part));
      }
      const Grouping& grouping = index_.GetGrouping();
      const KeyPositions all_parts{
          grouping.Unsort(SumEarlierRows(grouping.Sort(builder_.AddRows(counts)))),
          grouping.Unsort(SumEarlierRows(builder_.AddArithmetic(grouping.GetGroupEnds(), false)))};
      for (size_t part = 0, start = 0; part < counts.size(); start += counts[part++].count) {
        spaces[part] = {SliceRows(builder_, all_parts.earlier_rows, start, counts[part].count),
                        SliceRows(builder_, all_parts.key_number, start, counts[part].count)};
      }
    }
    std::vector<ValueId> earlier_rows;
    std::vector<ValueId> key_numbers;
    for (const Block& block : blocks) {
      KeyPositions& space = spaces.at(block.space);
      earlier_rows.push_back(space.earlier_rows);
      key_numbers.push_back(space.key_number);
      space.earlier_rows = AddVectors(
          builder_, {space.earlier_rows, request_.context.GetIndicator(block.shape, block.is_valid)});
    }
    return {ConcatenateRows(builder_, earlier_rows), ConcatenateRows(builder_, key_numbers)};
  }

  // The permutation that orders each run of at most `max_run_size` rows by `key`. The one-plane `continues`
  // holds in the rows whose run includes the next row.
  ValueId SortRuns(ValueId key, ValueId continues, size_t max_run_size) const {
    const Shape shape = builder_.GetShape(key);
    const RowOperations rows = request_.context.GetRows(shape);
    std::vector<std::pair<BigInt, ValueId>> destination = {{1, ListRowIndexes(shape)}};
    // A cached index of a failed key list has longer runs. Unless they are split, the destinations are no
    // permutation, and opening them reveals the order of keys (I4).
    Condition is_too_long;
    for (int64_t distance = 0; static_cast<size_t>(distance) < max_run_size; ++distance)
      is_too_long = Conjoin(is_too_long, {.terms = {ShiftRows(builder_, continues, distance)}});
    continues = rows.GetBit(Conjoin(rows.Negate(is_too_long), {.terms = {continues}}));
    ValueId reaches = continues;
    for (int64_t distance = 1; static_cast<size_t>(distance) < max_run_size; ++distance) {
      const Condition is_inverted = rows.TestLessValues(
          MakeUnsignedValue(builder_, ShiftRows(builder_, key, distance)), MakeUnsignedValue(builder_, key));
      const ValueId inversions =
          request_.context.GetIndicator(shape, Conjoin(is_inverted, {.terms = {reaches}}));
      destination.emplace_back(1, inversions);
      destination.emplace_back(-1, ShiftRows(builder_, inversions, -distance));
      reaches = rows.GetBit({.terms = {reaches, ShiftRows(builder_, continues, distance)}});
    }
    return builder_.AddPlacement(builder_.AddLinear(destination));
  }

  SortedWindow SortClass(const BlockClass& members) const {
    SecureContext& context = request_.context;
    const size_t max_run_size = members.blocks.size();
    Block block = ConcatenateBlocks(builder_, members.blocks);
    const Shape shape = block.shape;
    const RowOperations rows = context.GetRows(shape);
    const KeyPositions positions = LocateKeys(members.blocks);
    // The invalid rows fill the partition from its end.
    const ValueId is_valid = context.GetIndicator(shape, block.is_valid);
    const ValueId from_end =
        builder_.AddLinear({{1, SumEarlierRows(is_valid)}, {-1, ListRowIndexes(shape)}}, shape.row_count - 1);
    const ValueId correction =
        builder_.AddProducts({{is_valid, SubtractVectors(builder_, positions.earlier_rows, from_end)}});
    std::vector<ValueId> permutations = {builder_.AddPlacement(AddVectors(builder_, {from_end, correction}))};
    block = PermuteRows(builder_, block, permutations.back());

    const BigInt key_count = index_.GetGrouping().GetShape().row_count;
    const ValueId key_number = builder_.AddPermute(permutations.back(), positions.key_number);
    const Condition key_changes = rows.TestNonzero(
        SubtractVectors(builder_, key_number, ShiftRows(builder_, key_number, 1)), {-key_count, key_count});
    Condition continues =
        Conjoin(rows.Negate(key_changes), {.terms = {ShiftRows(builder_, rows.GetBit(block.is_valid), 1)}});
    const auto build_keys = [&]() -> std::vector<ValueId> {
      return {BuildSortKey(context, {shape, {}, block.columns}, request_.window.order),
              BuildEqualityKey(context, block, layout_.secret_columns)};
    };
    if (NeedsSort(members)) {
      const ValueId key = rows.ConcatenateBits(build_keys());
      const SecretValue run_number =
          MakeArithmeticValue(SumEarlierRows(context.GetIndicator(shape, rows.Negate(continues))),
                              kBigintType, {0, shape.row_count});
      permutations.push_back(max_run_size <= kMaxNeighborCount + 1
                                 ? SortRuns(key, rows.GetBit(continues), max_run_size)
                                 : builder_.AddSort(rows.ConcatenateBits({key, rows.GetBits(run_number)})));
      block = PermuteRows(builder_, block, permutations.back());
    }

    const auto split_runs = [&](ValueId key) {
      continues = Conjoin(continues, rows.TestEqualBits(key, ShiftRows(builder_, key, 1)));
      const ValueId is_end = rows.GetBit(rows.Negate(continues));
      return Grouping(builder_, std::nullopt, is_end, BuildCompaction(builder_, is_end), max_run_size);
    };
    const std::vector<ValueId> keys = build_keys();
    const Grouping partitions = split_runs(keys.back());
    return {block,
            {context, partitions, split_runs(keys.front())},
            [&builder = builder_, permutations](ValueId value) {
              for (const ValueId permutation : std::views::reverse(permutations))
                value = builder.AddPermute(permutation, value, true);
              return value;
            }};
  }

  const WindowRequest& request_;
  ProgramBuilder& builder_;
  const KeyIndex& index_;
  KeyedWindowLayout layout_;
};

}  // namespace

std::optional<WindowMethod> PlanIndexWindow(const WindowRequest& request) {
  if (!request.input.IsKeyedWithin(GetPlainColumns(request.window.partitions)) ||
      request.input.index->GetGrouping().GetScope() != RowScope::kPartition)
    return std::nullopt;
  const IndexWindow window(request);
  if (!window.IsApplicable()) return std::nullopt;
  return WindowMethod{window.EstimateCost(), [window] { return window.Evaluate(); }};
}

}  // namespace tercet
