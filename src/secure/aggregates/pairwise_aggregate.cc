// Aggregates blocks that lie in one space by the key of their index and by further columns. Row i of every
// block has the same key, so testing each pair of blocks for equality finds the groups. No row moves, and
// nothing is opened. Each group's result is in its first row.

#include <fmt/format.h>

#include "secure/aggregates/aggregate_method.h"
#include "secure/equality_key.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Limits the memory of a task, which holds the equality tests of all pairs.
constexpr size_t kMaxPairwiseBlocks = 40;

class PairwiseReducer final : public Reducer {
 public:
  PairwiseReducer(const SecureContext& context, const Block& block, const std::vector<ColumnId>& columns,
                  size_t block_count)
      : builder_(context.GetBuilder()),
        rows_(context.GetRows(block.shape)),
        is_valid_(block.is_valid),
        block_size_(block.shape.row_count / block_count) {
    const ValueId key =
        rows_.ConcatenateBits({BuildEqualityKey(context, block, columns), rows_.GetBit(block.is_valid)});
    for (size_t distance = 1; distance < block_count; ++distance) {
      const ValueId later = SliceLaterRows(key, distance);
      const Shape shape = builder_.GetShape(later);
      const RowOperations pairs = context.GetRows(shape);
      matches_.push_back(
          pairs.GetBit(pairs.TestEqualBits(SliceRows(builder_, key, 0, shape.row_count), later)));
    }
  }

  Block GetGroups() const override {
    std::vector<Condition> has_earlier_row;
    for (size_t distance = 1; distance <= matches_.size(); ++distance) {
      has_earlier_row.push_back({.terms = {ShiftRows(builder_, PadPairs(matches_[distance - 1]),
                                                     -static_cast<int64_t>(distance * block_size_))}});
    }
    return {.shape = rows_.GetShape(),
            .is_valid = Conjoin(is_valid_, rows_.Negate(rows_.Disjoin(has_earlier_row)))};
  }
  size_t GetMaxGroupSize() const override { return matches_.size() + 1; }
  // Invalid rows match only each other, so they need no mask.
  Condition GetAppliedCondition(size_t /*block_index*/) const override { return is_valid_; }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    std::vector<ValueId> summands = {values.front()};
    for (size_t distance = 1; distance <= matches_.size(); ++distance)
      summands.push_back(
          PadPairs(builder_.AddMask(matches_[distance - 1], SliceLaterRows(values.front(), distance))));
    return AddVectors(builder_, summands);
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    SecretValue result = values.front();
    for (size_t distance = 1; distance <= matches_.size(); ++distance) {
      const SecretValue later = MapValue(builder_, rows_.GetShape(), values.front(), [&](ValueId value) {
        return PadPairs(SliceLaterRows(value, distance));
      });
      result = combine(rows_.GetShape(), result,
                       rows_.Restrict(later, {.terms = {PadPairs(matches_[distance - 1])}}));
    }
    return result;
  }

 private:
  // `value` without its first `distance` blocks.
  ValueId SliceLaterRows(ValueId value, size_t distance) const {
    return SliceRows(builder_, value, distance * block_size_,
                     rows_.GetShape().row_count - distance * block_size_);
  }
  ValueId PadPairs(ValueId value) const { return PadRows(builder_, value, rows_.GetShape().row_count); }

  ProgramBuilder& builder_;
  RowOperations rows_;
  Condition is_valid_;
  size_t block_size_;
  // By distance - 1: the rows that equal the row that many blocks later.
  std::vector<ValueId> matches_;
};

std::unique_ptr<Reducer> MakePairwiseReducer(const SecureContext& context, const Block& block,
                                             const std::vector<ColumnId>& columns, size_t block_count) {
  return std::make_unique<PairwiseReducer>(context, block, columns, block_count);
}

SecretTable AggregatePairwise(AggregateRequest request) {
  request.context.AddStep(
      fmt::format("secret: aggregate {} aligned blocks by pairwise tests", request.table.blocks.size()));
  request.secret_columns = request.ListNonKeyColumns();
  return request.ReduceInPlace(MakePairwiseReducer);
}

}  // namespace

std::optional<AggregateMethod> PlanPairwiseAggregate(const AggregateRequest& request) {
  const std::vector<Block>& blocks = request.table.blocks;
  if (!request.IsKeyed() || request.ListNonKeyColumns().empty() || !HasOneSpace(blocks)) return std::nullopt;
  uint64_t pair_count = 0;
  for (const std::vector<size_t>& indexes : GroupByConstants(blocks, request.constant_columns)) {
    if (indexes.size() > kMaxPairwiseBlocks) return std::nullopt;
    pair_count += indexes.size() * (indexes.size() - 1) / 2 * blocks.front().shape.GetTotalRowCount();
  }
  return AggregateMethod{
      .cost = EstimateComparison(pair_count, GetColumnBitWidth(blocks, request.ListNonKeyColumns()) + 1) +
              EstimateMask(pair_count, request.GetTotalMeasureBitWidth()),
      .output_row_count = CountRows(blocks),
      .keeps_index = true,
      .emit = [&request] { return AggregatePairwise(request); }};
}

}  // namespace tercet
