// Aggregates into few possible groups with one permutation per measure (journal/few_groups.md).
//
// Each partition gets chunk_size - 1 neutral rows per group, and a radix sort by the group's number
// places them after that group's rows. No run of chunk_size sorted rows then has input rows of two groups,
// and its last row has their group's number. Summing such chunks is local, and leaves so few rows that one
// indicator per chunk and group is cheap. Opens only what AddPlacement opens.

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "mpc/planning/radix_sort.h"
#include "secure/aggregates/aggregate_method.h"
#include "secure/aggregates/group_codes.h"
#include "secure/expressions/row_circuit.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Each group adds a dot product per measure to the program.
constexpr size_t kMaxGroupCount = 255;

// Balances the neutral rows against the chunks' indicators.
size_t ChooseChunkSize(size_t row_count) {
  return size_t{1} << std::max<size_t>((std::bit_width(row_count) - 1) / 2, 2) >> 1;
}

class BucketReducer final : public Reducer {
 public:
  // `blocks` have one partition count. If `party` knows their `columns`, it sorts them in cleartext.
  BucketReducer(const SecureContext& context, const std::vector<Block>& blocks,
                const std::vector<ColumnId>& columns, std::optional<int> party)
      : context_(context),
        builder_(context.GetBuilder()),
        row_count_(CountRows(blocks)),
        groups_(ListDenseGroups(builder_, blocks, columns)) {
    const size_t group_count = groups_.shape.row_count;
    const size_t bit_width = std::bit_width(group_count);
    BoundsByColumn bounds;
    for (const ColumnId column : columns) bounds[column] = UniteColumnBounds(blocks, column);
    std::vector<ValueId> numbers;
    for (const Block& block : blocks) {
      Block& part = parts_.emplace_back(Block{block.shape, block.is_valid});
      std::erase_if(part.is_valid.terms,
                    [&](ValueId term) { return party && builder_.FindKnowingParty(term) != party; });
      // Invalid rows get the number 0.
      const RowOperations rows = context.GetRows(block.shape);
      const GroupCodes codes = EncodeGroups(rows, block, columns, bounds);
      numbers.push_back(builder_.AddMask(rows.GetBit(part.is_valid),
                                         ApplyLookup(rows, codes.planes, codes.numbers, bit_width)));
    }
    const Shape input = GetConcatenatedShape(blocks);
    chunk_size_ = ChooseChunkSize(input.row_count);
    const size_t neutral_row_count = (group_count + 1) * (chunk_size_ - 1);
    shape_ = {input.partition_count, RoundUpToMultiple(input.row_count + neutral_row_count, chunk_size_)};
    const ValueId all_numbers = ListNumbers(0, group_count + 1, bit_width);
    // The sort reverses the rows of an odd number, so its neutral rows precede the input.
    leading_row_count_ = (group_count + 1) / 2 * (chunk_size_ - 1);
    const auto list_neutral_rows = [&](size_t first_number, size_t count) {
      return RowSegment{.source = all_numbers,
                        .count = count,
                        .start = first_number,
                        .stride = 2,
                        .repeat = chunk_size_ - 1};
    };
    const ValueId key = builder_.AddRows({list_neutral_rows(1, leading_row_count_),
                                          {ConcatenateRows(builder_, numbers), input.row_count},
                                          list_neutral_rows(0, neutral_row_count - leading_row_count_),
                                          {.count = shape_.row_count - input.row_count - neutral_row_count}});
    sort_ = AddReflectedRadixSort(builder_, key);
    // Row chunk * group_count + group tells whether the chunk belongs to the group.
    const size_t pair_count = CountChunks() * group_count;
    const ValueId chunk_numbers = builder_.AddRows({{.source = builder_.AddPermute(sort_, key),
                                                     .count = pair_count,
                                                     .start = chunk_size_ - 1,
                                                     .stride = static_cast<int64_t>(chunk_size_),
                                                     .repeat = group_count}});
    const ValueId group_numbers = builder_.AddRows(
        {{.source = ListNumbers(1, group_count, bit_width), .count = pair_count, .period = group_count}});
    pairs_ = {.shape = {shape_.partition_count, pair_count}};
    pairs_.is_valid = context.GetRows(pairs_.shape).TestEqualBits(chunk_numbers, group_numbers);
  }

  Block GetGroups() const override { return groups_; }
  size_t GetMaxGroupSize() const override { return row_count_; }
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
    parts.reserve(values.size() + 2);
    const auto append_nulls = [&](size_t row_count) {
      parts.push_back({.shape = {shape_.partition_count, row_count},
                       .columns = {{0, MakeConstantValue({}, values.front().type)}}});
    };
    append_nulls(leading_row_count_);
    for (size_t part = 0; part < values.size(); ++part)
      parts.push_back({.shape = parts_[part].shape, .columns = {{0, values[part]}}});
    append_nulls(shape_.row_count - leading_row_count_ - row_count_ / shape_.partition_count);
    const Block sorted = MapRows(builder_, parts, shape_, [&](const std::vector<ValueId>& forms) {
      return SortByChunk(ConcatenateRows(builder_, forms));
    });
    const size_t group_count = groups_.shape.row_count;
    Block pairs = SelectRows(builder_, CombineRows(builder_, sorted, combine, CountChunks()),
                             {.count = pairs_.shape.row_count, .repeat = group_count});
    pairs.columns[0] = context_.GetRows(pairs.shape).Restrict(pairs.columns[0], pairs_.is_valid);
    const Block partials = CollectRows(builder_, CombineRows(builder_, pairs, combine, group_count));
    return CombineRows(builder_, partials, combine, group_count).columns.at(0);
  }

 private:
  size_t CountChunks() const { return shape_.row_count / chunk_size_; }

  ValueId ListNumbers(size_t first, size_t count, size_t bit_width) const {
    std::vector<BigInt> numbers(count);
    for (size_t index = 0; index < count; ++index) numbers[index] = first + index;
    return builder_.AddConstant(ShareKind::kBoolean, {shape_.partition_count, count}, std::move(numbers),
                                bit_width);
  }

  // In the result, the rows of a chunk are congruent modulo CountChunks().
  ValueId SortByChunk(ValueId value) const {
    return TransposeRows(builder_, builder_.AddPermute(sort_, value), chunk_size_);
  }

  // Indicators move as one plane, and are converted afterwards.
  ValueId SortSummands(const std::vector<ValueId>& values) const {
    std::vector<ValueId> bits;
    for (const ValueId value : values) {
      if (const std::optional<ValueId> bit = builder_.FindIndicatedBit(value)) bits.push_back(*bit);
    }
    const bool are_indicators = bits.size() == values.size();
    const ValueId rows = ConcatenateRows(builder_, are_indicators ? bits : values);
    const size_t row_count = builder_.GetShape(rows).row_count;
    const ValueId sorted =
        SortByChunk(builder_.AddRows({{.count = leading_row_count_},
                                      {rows, row_count},
                                      {.count = shape_.row_count - leading_row_count_ - row_count}}));
    return are_indicators ? builder_.AddArithmetic(sorted, false) : sorted;
  }

  const SecureContext& context_;
  ProgramBuilder& builder_;
  size_t row_count_;
  Block groups_;
  std::vector<Block> parts_;  // without columns; their invalid rows belong to no group
  size_t chunk_size_ = 0;
  size_t leading_row_count_ = 0;  // the neutral rows before the input rows
  Shape shape_;                   // of the input rows and the neutral rows
  ValueId sort_ = 0;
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
  const uint64_t chunk_size = ChooseChunkSize(input_row_count);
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
