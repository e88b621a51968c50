#include "secure/windows/sorted_runs.h"

#include <bit>
#include <cmath>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/row_circuit.h"
#include "secure/indexed_read.h"
#include "secure/operators/sort.h"
#include "secure/partition_capacity.h"
#include "secure/row_provenance.h"
#include "secure/vectors.h"
#include "secure/windows/rank_brackets.h"

namespace tercet {
namespace {

// Each rank is one task, and multiplies the work of reading at secret indexes.
constexpr size_t kMaxRankCount = 1024;
constexpr size_t kMinSamplingInterval = 8;
static_assert(kMinSamplingInterval >= kRowsPerRank);
// Estimates for keys of about 70 bits.
constexpr Cost kSampledRowCost{.bytes = 700, .rounds = 300};
constexpr Cost kCandidateCost{.bytes = 170, .rounds = 250};
constexpr Cost kSearchCost{.bytes = 15'000, .rounds = 200};  // per run and probe
constexpr size_t kProbesPerRank = 3;

// The unsigned planes of the arithmetic `value`.
ValueId ConvertToPlanes(ProgramBuilder& builder, ValueId value, const BigInt& maximum) {
  return RowOperations(builder, builder.GetShape(value))
      .GetBits(MakeArithmeticValue(value, kBigintType, {0, maximum}));
}

Block MapBlock(ProgramBuilder& builder, const Block& block, const std::function<ValueId(ValueId)>& map) {
  const ValueId is_valid = map(RowOperations(builder, block.shape).GetBit(block.is_valid));
  Block result = MapRows(builder, {block}, builder.GetShape(is_valid),
                         [&](const std::vector<ValueId>& values) { return map(values.front()); });
  result.is_valid = {.terms = {is_valid}};
  return result;
}

}  // namespace

// All machines must derive equal parameters, so this function uses only correctly rounded operations.
std::optional<RunSelection> PlanRunSelection(const std::vector<Shape>& shapes, size_t rank_count,
                                             uint64_t max_task_rows) {
  if (rank_count > kMaxRankCount) return std::nullopt;
  const size_t partition_count = shapes.front().partition_count;
  const size_t run_count = shapes.size() * partition_count;
  uint64_t row_count = 0;
  for (const Shape& shape : shapes) row_count += shape.GetTotalRowCount();
  // Each run rounds its number of sampled rows before a key independently, without bias (Hoeffding's
  // inequality).
  const double exponent = GetTailExponent(2 * rank_count);
  const size_t margin =
      std::min(run_count, static_cast<size_t>(std::sqrt(exponent * static_cast<double>(run_count) / 2)) + 1);
  std::optional<RunSelection> best;
  for (size_t interval = kMinSamplingInterval; interval <= row_count; interval *= 2) {
    const size_t distance = (2 * margin + 2) * interval;
    const size_t capacity = GetPartitionCapacity(distance, partition_count) + kRowsPerRank;
    RunSelection selection{interval, margin, (capacity - 1) / kTileRowCount + 2,
                           distance + run_count * kTileRowCount};
    const uint64_t sample_size = row_count / interval + run_count;
    const uint64_t candidate_count =
        run_count * selection.tile_count * kTileRowCount + selection.shifted_rank;
    if (std::max(sample_size, candidate_count) > max_task_rows) continue;
    const Cost selectors = EstimateMask(row_count / kTileRowCount, selection.tile_count + kProbesPerRank);
    selection.cost =
        sample_size * kSampledRowCost + rank_count * (candidate_count * kCandidateCost +
                                                      kProbesPerRank * run_count * kSearchCost + selectors);
    if (!best || selection.cost.bytes < best->cost.bytes) best = selection;
  }
  return best;
}

SortedRuns::SortedRuns(SecureContext& context, const std::vector<Block>& blocks,
                       const std::vector<ColumnId>& columns)
    : context_(context),
      builder_(context.GetBuilder()),
      max_magnitude_(BigInt(CountRows(blocks)) + context.GetMaxTaskRows() + kRowsPerRank) {
  for (const ColumnId column : columns) {
    order_.push_back(
        {.expression = MakeColumn(column, blocks.front().columns.at(column).type), .are_nulls_first = true});
    bounds_[column] = UniteColumnBounds(blocks, column);
  }
  for (const Block& block : blocks) runs_.push_back(Encode(block));
}

// Gives all blocks one Boolean encoding, and so sort keys of one width.
Block SortedRuns::Encode(Block block) const {
  for (const auto& [column, bounds] : bounds_) {
    SecretValue& value = block.columns.at(column);
    value = context_.GetRows(block.shape).Reencode(value, bounds);
    value.bounds.is_nullable = bounds.is_nullable;
  }
  return KeepBooleanForms(builder_, std::move(block));
}

// The sort key, followed by the constant `last_plane`.
ValueId SortedRuns::BuildKey(const Block& block, bool last_plane) const {
  const RowOperations rows = context_.GetRows(block.shape);
  return rows.ConcatenateBits(
      {rows.GetBit({.is_false = !last_plane}), BuildSortKey(context_, block, order_)});
}

// The last rows of the tiles form a shorter run, whose count is the index of the one tile that needs
// comparisons.
ValueId SortedRuns::CountLesserRows(const Block& run, ValueId probes) const {
  const Shape shape = builder_.GetShape(probes);
  const size_t full_tile_count = run.shape.row_count / kTileRowCount;
  const ValueId tile_indexes =
      full_tile_count == 0
          ? builder_.AddConstant(ShareKind::kArithmetic, shape, {0})
          : CountLesserRows(
                SelectRows(builder_, run,
                           {.count = full_tile_count, .start = kTileRowCount - 1, .stride = kTileRowCount}),
                probes);
  const ValueId index_planes = ConvertToPlanes(builder_, tile_indexes, full_tile_count + 1);
  const Block tiles =
      MapBlock(builder_, run, [&](ValueId value) { return ReadTiles(builder_, value, index_planes); });
  const ValueId repeated_probes =
      builder_.AddRows({{.source = probes, .count = tiles.shape.row_count, .repeat = kTileRowCount}});
  const Condition is_less =
      context_.GetRows(tiles.shape).TestLessBits(BuildKey(tiles, false), repeated_probes);
  const ValueId counts = builder_.AddRowSum(
      TransposeRows(builder_, context_.GetIndicator(tiles.shape, is_less), kTileRowCount), shape.row_count);
  return builder_.AddLinear({{kTileRowCount, tile_indexes}, {1, counts}});
}

// By block: the rows of each run whose BuildKey, with a last plane of 0, is less than each of `probes`.
std::vector<ValueId> SortedRuns::CountLesserRows(ValueId probes) const {
  const ValueId broadcast = builder_.AddBroadcast(probes, runs_.front().shape.partition_count);
  std::vector<ValueId> counts;
  counts.reserve(runs_.size());
  for (const Block& run : runs_) counts.push_back(CountLesserRows(run, broadcast));
  return counts;
}

// Passing through planes keeps the counts of the runs in a narrow ring.
ValueId SortedRuns::SumCounts(const std::vector<ValueId>& counts) const {
  return builder_.AddArithmetic(
      ConvertToPlanes(builder_, SumPartitions(builder_, AddVectors(builder_, counts)), CountRows(runs_)),
      false);
}

std::pair<ValueId, ValueId> SortedRuns::FindRanges(Block prefixes) const {
  const ExpressionPtr& last_key = order_.back().expression;
  const ValueBounds& bounds = bounds_.at(last_key->column);
  const RowOperations rows = context_.GetRows(prefixes.shape);
  SecretValue& last_value = prefixes.columns[last_key->column] = {.type = last_key->type, .bounds = bounds};
  last_value.bits = builder_.AddConstant(ShareKind::kBoolean, prefixes.shape, {0},
                                         GetEncodedRange(last_key->type, bounds).GetBitWidth());
  last_value.bounds.is_nullable = false;
  const size_t suffix_width = 1 + builder_.GetBitWidth(rows.GetSortKey(last_value));
  const ValueId key = BuildKey(Encode(prefixes), false);
  const ValueId prefix = rows.SliceBits(key, suffix_width, builder_.GetBitWidth(key) - suffix_width);
  std::vector<ValueId> probes;
  for (const int suffix : {0, -1})
    probes.push_back(rows.ConcatenateBits(
        {builder_.AddConstant(ShareKind::kBoolean, prefixes.shape, {suffix}, suffix_width), prefix}));
  const ValueId ranks = SumCounts(CountLesserRows(ConcatenateRows(builder_, probes)));
  const size_t count = prefixes.shape.row_count;
  return {SliceRows(builder_, ranks, 0, count), SliceRows(builder_, ranks, count, count)};
}

// For each rank: a sampled row before it, or an invalid row if the rank is small.
Block SortedRuns::FindLowerBounds(ValueId ranks, const RunSelection& selection) const {
  const size_t interval = selection.sampling_interval;
  std::vector<Block> samples;
  samples.reserve(runs_.size());
  for (const Block& run : runs_) {
    samples.push_back(MapBlock(builder_, run, [&](ValueId value) {
      return builder_.AddRowSample(PadRows(builder_, value, RoundUpToMultiple(run.shape.row_count, interval)),
                                   interval, context_.GetHashSeed() + samples.size());
    }));
  }
  const Block sample = CollectRows(builder_, ConcatenateBlocks(builder_, samples));
  const ValueId sort = builder_.AddSort(BuildSortKey(context_, sample, order_));
  const size_t row_count = selection.margin + 2 + sample.shape.row_count;
  const size_t index_width = std::bit_width(std::max(row_count, kTileRowCount));
  const ValueId planes = ConvertToPlanes(builder_, builder_.AddLinear({{1, ranks}}, interval),
                                         GetPowerOfTwo(index_width) * interval - 1);
  const ValueId indexes =
      context_.GetRows(builder_.GetShape(ranks)).SliceBits(planes, std::countr_zero(interval), index_width);
  return MapBlock(builder_, sample, [&](ValueId value) {
    return ReadRows(builder_,
                    builder_.AddRows({{.count = selection.margin + 2},
                                      {builder_.AddPermute(sort, value), sample.shape.row_count}}),
                    indexes);
  });
}

// Partition i of the result has `tile_count` tiles of every partition of `run`, from row i of `first_tiles`
// on.
Block SortedRuns::ReadCandidates(const Block& run, ValueId first_tiles, size_t tile_count) const {
  const auto [partition_count, rank_count] = builder_.GetShape(first_tiles);
  const size_t count = rank_count * tile_count;
  const ValueId offsets =
      NumberRowsInPlanes(builder_, {partition_count, tile_count}, std::bit_width(tile_count));
  const ValueId indexes = ApplyCircuit(
      context_.GetRows({partition_count, count}), "add with carry",
      {{builder_.AddRows({{.source = first_tiles, .count = count, .repeat = tile_count}})},
       {builder_.AddRows({{.source = offsets, .count = count, .period = tile_count}})}},
      [](CircuitBuilder& circuit, auto words) { return AddWithCarry(circuit, words[0], words[1]); });
  return MapBlock(builder_, run, [&](ValueId value) {
    return builder_.AddExchange(ReadTiles(builder_, value, indexes), rank_count);
  });
}

// Raising the rows before the candidates to the lower bound changes no rank from the bound's first one on.
Block SortedRuns::SelectByRank(ValueId ranks, const RunSelection& selection) const {
  const RowOperations rank_rows = context_.GetRows(builder_.GetShape(ranks));
  const size_t rank_count = rank_rows.GetShape().row_count;
  const Block bounds = FindLowerBounds(ranks, selection);
  std::vector<ValueId> probes;
  for (const bool includes_equal_rows : {false, true}) {
    const ValueId key = BuildKey(bounds, includes_equal_rows);
    probes.push_back(builder_.AddMask(rank_rows.GetBit(bounds.is_valid), key));
  }
  const std::vector<ValueId> counts = CountLesserRows(ConcatenateRows(builder_, probes));
  std::vector<Block> parts;
  std::vector<ValueId> skipped_tile_counts;
  for (size_t index = 0; index < runs_.size(); ++index) {
    const ValueId planes =
        ConvertToPlanes(builder_, SliceRows(builder_, counts[index], rank_count, rank_count),
                        runs_[index].shape.row_count + kTileRowCount);
    const ValueId first_tiles =
        context_.GetRows(builder_.GetShape(planes))
            .SliceBits(planes, kTileIndexWidth, builder_.GetBitWidth(planes) - kTileIndexWidth);
    parts.push_back(ReadCandidates(runs_[index], first_tiles, selection.tile_count));
    skipped_tile_counts.push_back(builder_.AddArithmetic(first_tiles, false));
  }
  const ValueId copy_counts = builder_.AddLinear(
      {{kTileRowCount, SumCounts(skipped_tile_counts)}, {-1, ranks}}, selection.shifted_rank);
  const ValueId bound_ranks = SliceRows(builder_, SumCounts(counts), 0, rank_count);
  const Condition is_bound_late =
      rank_rows.TestNegative(SubtractVectors(builder_, ranks, bound_ranks), max_magnitude_);
  RecordMiss(rank_rows.GetShape(),
             Conjoin(is_bound_late, rank_rows.TestNonzero(bound_ranks, {0, max_magnitude_})));
  RecordMiss(rank_rows.GetShape(), rank_rows.TestNegative(copy_counts, max_magnitude_));
  return SelectCandidates(ConcatenateBlocks(builder_, parts), bounds, copy_counts, selection);
}

// Adds `copy_counts` copies of `bounds` to the partitions of `candidates`, and selects at the shifted rank.
Block SortedRuns::SelectCandidates(const Block& candidates, const Block& bounds, ValueId copy_counts,
                                   const RunSelection& selection) const {
  const Shape shape{candidates.shape.partition_count, selection.shifted_rank + kRowsPerRank};
  const auto repeat_in_partitions = [&](ValueId value) {
    return builder_.AddRows({{.source = builder_.AddExchange(value, shape.partition_count),
                              .count = shape.row_count,
                              .stride = 0}});
  };
  const RowOperations copy_rows = context_.GetRows(shape);
  const ValueId count_planes = repeat_in_partitions(ConvertToPlanes(builder_, copy_counts, max_magnitude_));
  const Condition is_copy = copy_rows.TestLessBits(
      NumberRowsInPlanes(builder_, shape, std::bit_width(shape.row_count)), count_planes);
  const ValueId bound_key = BuildKey(bounds, true);
  const ValueId key = repeat_in_partitions(
      builder_.AddMask(context_.GetRows(bounds.shape).GetBit(bounds.is_valid), bound_key));
  const ValueId copy_keys =
      copy_rows.ConcatenateBits({copy_rows.SliceBits(key, 0, builder_.GetBitWidth(key) - 1),
                                 copy_rows.GetBit(copy_rows.Negate(is_copy))});
  const ValueId permutation =
      builder_.AddSort(ConcatenateRows(builder_, {BuildKey(candidates, true), copy_keys}), shape.row_count, 1,
                       selection.shifted_rank);
  const Block rows =
      ConcatenateBlocks(builder_, {candidates, MapBlock(builder_, bounds, repeat_in_partitions)});
  Block result =
      ReadColumnsLate(builder_, SelectRows(builder_, PermuteRows(builder_, rows, permutation),
                                           {.count = kRowsPerRank, .start = selection.shifted_rank}));

  // No row after the candidates of a run may precede the result.
  const size_t run_size = selection.tile_count * kTileRowCount;
  const Block run_ends = SelectRows(builder_, candidates,
                                    {.count = candidates.shape.row_count / run_size,
                                     .start = run_size - 1,
                                     .stride = static_cast<int64_t>(run_size)});
  const ValueId last_keys =
      BuildKey(SelectRows(builder_, result,
                          {.count = run_ends.shape.row_count, .start = kRowsPerRank - 1, .stride = 0}),
               true);
  RecordMiss(run_ends.shape,
             Conjoin(run_ends.is_valid,
                     context_.GetRows(run_ends.shape).TestLessBits(BuildKey(run_ends, true), last_keys)));
  return result;
}

void SortedRuns::RecordMiss(Shape shape, const Condition& condition) const {
  context_.AddError({ErrorClass::kPartitionOverflow, shape, condition});
}

}  // namespace tercet
