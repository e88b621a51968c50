#include "secure/aggregates/in_place_reducer.h"

#include "secure/equality_grouping.h"
#include "secure/equality_key.h"

namespace tercet {
namespace {

class InPlaceReducer final : public Reducer {
 public:
  InPlaceReducer(const SecureContext& context, const Block& block, const std::vector<ColumnId>& columns,
                 size_t max_group_size)
      : builder_(context.GetBuilder()),
        rows_(context.GetRows(block.shape)),
        grouping_(GroupByEquality(
            builder_,
            rows_.ConcatenateBits({BuildEqualityKey(context, block, columns), rows_.GetBit(block.is_valid)}),
            {.hash_seed = context.GetHashSeed(), .max_group_size = max_group_size})),
        is_valid_(block.is_valid),
        max_group_size_(max_group_size) {}

  Block GetGroups() const override {
    return {.shape = rows_.GetShape(),
            .is_valid = Conjoin(is_valid_, {.terms = {grouping_.Unsort(grouping_.GetGroupEnds())}})};
  }
  size_t GetMaxGroupSize() const override { return max_group_size_; }
  // Invalid rows form groups of their own, so they need no mask.
  Condition GetAppliedCondition(size_t /*block_index*/) const override { return is_valid_; }

  ValueId Sum(const std::vector<ValueId>& values) const override {
    const ValueId sums = grouping_.SumGroups(grouping_.Sort(values.front()));
    return grouping_.Unsort(
        grouping_.SpreadGroups(builder_.AddMask(rows_.GetBit(grouping_.IsGroup()), sums)));
  }

  SecretValue Combine(const std::vector<SecretValue>& values, const Combiner& combine) const override {
    const Shape shape = rows_.GetShape();
    const SecretValue sorted =
        MapValue(builder_, shape, values.front(), [&](ValueId value) { return grouping_.Sort(value); });
    return MapValue(builder_, shape, grouping_.ScanGroups(sorted, combine),
                    [&](ValueId value) { return grouping_.Unsort(value); });
  }

 private:
  ProgramBuilder& builder_;
  RowOperations rows_;
  Grouping grouping_;
  Condition is_valid_;
  size_t max_group_size_;
};

}  // namespace

std::unique_ptr<Reducer> MakeInPlaceReducer(const SecureContext& context, const Block& block,
                                            const std::vector<ColumnId>& columns, size_t max_group_size) {
  return std::make_unique<InPlaceReducer>(context, block, columns, max_group_size);
}

}  // namespace tercet
