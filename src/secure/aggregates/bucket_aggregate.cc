// Aggregates into few possible groups with one permutation per measure (journal/few_groups.md).
//
// The rows are arranged in GroupChunks. Summing a chunk is local, and leaves so few rows that one indicator
// per chunk and group is cheap. Opens only what AddPlacement opens.

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "secure/aggregates/aggregate_method.h"
#include "secure/aggregates/group_codes.h"
#include "secure/expressions/row_circuit.h"
#include "secure/group_chunks.h"
#include "secure/indexed_read.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Each group adds a dot product per measure to the program.
constexpr size_t kMaxGroupCount = 255;

// The shapes of `blocks`, with the terms of their validity that `party` knows; with all terms if there is
// none.
std::vector<Block> ListParts(const ProgramBuilder& builder, const std::vector<Block>& blocks,
                             std::optional<int> party) {
  std::vector<Block> parts;
  for (const Block& block : blocks) {
    Block& part = parts.emplace_back(Block{block.shape, block.is_valid});
    std::erase_if(part.is_valid.terms,
                  [&](ValueId term) { return party && builder.FindKnowingParty(term) != party; });
  }
  return parts;
}

class BucketReducer final : public Reducer {
 public:
  // `blocks` have one partition count. If `party` knows their `columns`, it sorts them in cleartext.
  BucketReducer(const SecureContext& context, const std::vector<Block>& blocks,
                const std::vector<ColumnId>& columns, std::optional<int> party)
      : context_(context),
        builder_(context.GetBuilder()),
        row_count_(CountRows(blocks)),
        groups_(ListDenseGroups(builder_, blocks, columns)),
        parts_(ListParts(builder_, blocks, party)),
        chunks_(builder_, NumberRows(blocks, columns), groups_.shape.row_count) {
    // Row chunk * group_count + group tells whether the chunk belongs to the group.
    const size_t group_count = groups_.shape.row_count;
    const size_t partition_count = blocks.front().shape.partition_count;
    const size_t pair_count = CountChunks() * group_count;
    const ValueId chunk_numbers =
        builder_.AddRows({{.source = chunks_.GetChunkNumbers(), .count = pair_count, .repeat = group_count}});
    const ValueId group_numbers =
        builder_.AddRows({{.source = NumberRowsInPlanes(builder_, {partition_count, group_count + 1},
                                                        std::bit_width(group_count)),
                           .count = pair_count,
                           .start = 1,
                           .period = group_count}});
    pairs_ = {.shape = {partition_count, pair_count}};
    pairs_.is_valid = context.GetRows(pairs_.shape).TestEqualBits(chunk_numbers, group_numbers);
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return row_count_; }
  bool PrefersSaturation() const override { return true; }
  Condition GetAppliedCondition(size_t block_index) const override { return parts_[block_index].is_valid; }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    const ValueId chunk_sums = builder_.AddRowSum(SortSummands(values), CountChunks());
    const ValueId indicators = context_.GetIndicator(pairs_.shape, pairs_.is_valid);
    std::vector<ValueId> weights;
    weights.reserve(groups_.shape.row_count);
    for (size_t group = 0; group < groups_.shape.row_count; ++group) {
      weights.push_back(builder_.AddRows({{.source = indicators,
                                           .count = CountChunks(),
                                           .start = group,
                                           .stride = static_cast<int64_t>(groups_.shape.row_count)}}));
    }
    return SumPartitions(builder_, builder_.AddDotProducts(weights, chunk_sums));
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    std::vector<Block> parts;
    parts.reserve(values.size());
    for (size_t part = 0; part < values.size(); ++part)
      parts.push_back({.shape = parts_[part].shape, .columns = {{0, values[part]}}});
    Block sorted = ConcatenateBlocks(builder_, parts);
    sorted.is_valid = sorted.columns[0].not_null;
    const bool has_nulls = !sorted.is_valid.IsTrue();
    sorted = chunks_.ArrangeRows(sorted);
    if (!has_nulls && !sorted.columns[0].constant) sorted.columns[0].zero_unless = sorted.is_valid;
    sorted.columns[0] =
        context_.GetRows(sorted.shape).Restrict(sorted.columns[0], std::exchange(sorted.is_valid, {}));
    const size_t group_count = groups_.shape.row_count;
    Block pairs = SelectRows(builder_, CombineRows(builder_, sorted, combine, CountChunks()),
                             {.count = pairs_.shape.row_count, .repeat = group_count});
    pairs.columns[0] = context_.GetRows(pairs.shape).Restrict(pairs.columns[0], pairs_.is_valid);
    const Block partials = CollectRows(builder_, CombineRows(builder_, pairs, combine, group_count));
    return CombineRows(builder_, partials, combine, group_count).columns.at(0);
  }

 private:
  size_t CountChunks() const { return chunks_.CountChunks(); }

  // Rows that are invalid in `parts_` get the number 0.
  ValueId NumberRows(const std::vector<Block>& blocks, const std::vector<ColumnId>& columns) const {
    BoundsByColumn bounds;
    for (const ColumnId column : columns) bounds[column] = UniteColumnBounds(blocks, column);
    std::vector<ValueId> numbers;
    for (size_t part = 0; part < blocks.size(); ++part) {
      const RowOperations rows = context_.GetRows(blocks[part].shape);
      const GroupCodes codes = EncodeGroups(rows, blocks[part], columns, bounds);
      const ValueId number =
          ApplyLookup(rows, codes.planes, codes.numbers, std::bit_width(groups_.shape.row_count));
      numbers.push_back(builder_.AddMask(rows.GetBit(parts_[part].is_valid), number));
    }
    return ConcatenateRows(builder_, numbers);
  }

  // Indicators move as one plane, and are converted afterwards.
  ValueId SortSummands(const std::vector<ValueId>& values) const {
    std::vector<ValueId> bits;
    for (const ValueId value : values) {
      if (const std::optional<ValueId> bit = builder_.FindIndicatedBit(value)) bits.push_back(*bit);
    }
    const bool are_indicators = bits.size() == values.size();
    const ValueId sorted = chunks_.ArrangeRows(ConcatenateRows(builder_, are_indicators ? bits : values));
    return are_indicators ? builder_.AddArithmetic(sorted, false) : sorted;
  }

  const SecureContext& context_;
  ProgramBuilder& builder_;
  size_t row_count_;
  Block groups_;
  std::vector<Block> parts_;  // without columns; their invalid rows belong to no group
  GroupChunks chunks_;
  Block pairs_;  // without columns; valid where a chunk belongs to a group
};

SecretTable AggregateByBuckets(const AggregateRequest& request) {
  const std::optional<int> party = request.FindKnowingParty();
  const std::vector<Block> results =
      request.ReduceEachClass(request.table.blocks, [&](const std::vector<Block>& blocks) {
        const std::vector<Block> merged = request.MergeAlignedBlocks(blocks);
        return request.Reduce(merged, BucketReducer(request.context, merged, request.secret_columns, party),
                              true);
      });
  request.context.AddStep(fmt::format("secret: aggregate {} rows into {} possible groups by buckets",
                                      CountRows(request.table.blocks), CountRows(results)));
  return {.blocks = {ConcatenateBlocks(request.context.GetBuilder(), results)}};
}

}  // namespace

std::unique_ptr<Reducer> MakeBucketReducer(const SecureContext& context, const std::vector<Block>& blocks,
                                           const std::vector<ColumnId>& columns, std::optional<int> party) {
  return std::make_unique<BucketReducer>(context, blocks, columns, party);
}

std::optional<AggregateMethod> PlanBucketAggregate(const AggregateRequest& request) {
  const std::vector<Block>& blocks = request.table.blocks;
  const size_t group_count = CountDenseGroups(blocks, request.secret_columns);
  const size_t partition_count = blocks.front().shape.partition_count;
  if (group_count == 1 || group_count > kMaxGroupCount ||
      std::ranges::any_of(blocks,
                          [&](const Block& block) { return block.shape.partition_count != partition_count; }))
    return std::nullopt;
  const uint64_t sort_count = partition_count * request.CountClasses();
  const uint64_t input_row_count = request.CountDistinctKeyRows(true) / sort_count;
  const uint64_t chunk_size = GroupChunks::ChooseChunkSize(input_row_count);
  const uint64_t row_count = input_row_count + group_count * chunk_size;
  const uint64_t bit_width = request.GetTotalMeasureBitWidth();
  const Cost indicators = EstimateTransfer(row_count / chunk_size * group_count,
                                           request.GetMaxMeasureBitWidth(), std::bit_width(group_count));
  const Cost cost =
      request.FindKnowingParty()
          ? request.EstimateMasks() +
                sort_count * (EstimateTransfer(row_count, bit_width + std::bit_width(row_count)) + indicators)
          : sort_count * (EstimateTransfer(row_count,
                                           (6 * std::bit_width(group_count) - 2) * std::bit_width(row_count),
                                           6 * std::bit_width(group_count)) +
                          EstimatePermutation(row_count, bit_width) + 3 * indicators);
  return AggregateMethod{.cost = cost,
                         .output_row_count = group_count * request.CountClasses(),
                         .emit = [&request] { return AggregateByBuckets(request); }};
}

}  // namespace tercet
