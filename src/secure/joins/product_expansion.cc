#include "secure/joins/product_expansion.h"

#include "secure/vectors.h"

namespace tercet {
namespace {

ValueId AppendZeroRow(ProgramBuilder& builder, ValueId value) {
  return PadRows(builder, value, builder.GetShape(value).row_count + 1);
}

ValueId SumEarlierRows(ProgramBuilder& builder, ValueId value) {
  return ShiftRows(builder, builder.AddPrefixSum(value), -1);
}

}  // namespace

ProductExpansion::Layout ProductExpansion::ComputeLayout(SecureContext& context, const Grouping& groups,
                                                         ValueId is_probe, ValueId is_build, size_t capacity,
                                                         ErrorClass overflow_error) {
  ProgramBuilder& builder = context.GetBuilder();
  const auto [partition_count, row_count] = groups.GetShape();
  const RowOperations rows = context.GetRows(groups.GetShape());
  const ValueId probe_indicators = builder.AddArithmetic(is_probe, false);
  const ValueId group_probe_counts = groups.SumGroups(probe_indicators);
  const ValueId group_build_counts = groups.SumGroups(builder.AddArithmetic(is_build, false));

  const ValueId pair_count = builder.AddRowSum(builder.AddProducts(
      {{builder.AddMask(rows.GetBit(groups.IsGroup()), group_probe_counts), group_build_counts}}));
  const RowOperations partitions = context.GetRows({partition_count, 1});
  const Condition has_overflow = partitions.TestLessValues(
      MakeConstantValue(BigInt(capacity), kHugeintType),
      MakeArithmeticValue(pair_count, kHugeintType, {0, BigInt(row_count) * row_count}));
  context.AddError({overflow_error, partitions.GetShape(), has_overflow});

  // The destinations must be a permutation after an overflow too (I4).
  const ValueId fits = partitions.GetBit(partitions.Negate(has_overflow));
  const ValueId is_expanded = rows.GetBit(Conjoin(
      groups.IsGroup(), {.terms = {builder.AddRows({{.source = fits, .count = row_count, .stride = 0}})}}));
  const auto spread = [&](ValueId value) { return groups.SpreadGroups(builder.AddMask(is_expanded, value)); };
  const ValueId probe_counts = spread(group_probe_counts);
  const auto compute_starts = [&](ValueId is_copied, ValueId copy_counts) {
    return SumEarlierRows(builder, AppendZeroRow(builder, builder.AddMask(is_copied, copy_counts)));
  };
  Layout layout{.probe_starts = compute_starts(is_probe, spread(group_build_counts)),
                .build_starts = compute_starts(is_build, probe_counts),
                .slopes = AppendZeroRow(builder, builder.AddLinear({{1, probe_counts}}, -1))};
  // In a probe row, `build_starts` is the first pair of its group.
  const ValueId offsets = builder.AddLinear(
      {{1, SliceRows(builder, layout.build_starts, 0, row_count)},
       {1, SumEarlierRows(builder, probe_indicators)},
       {-1, spread(SumEarlierRows(builder, group_probe_counts))},
       {-1, builder.AddProducts({{SliceRows(builder, layout.probe_starts, 0, row_count), probe_counts}})}});
  layout.offsets = AppendZeroRow(builder, offsets);
  return layout;
}

ProductExpansion::ProductExpansion(SecureContext& context, const Grouping& groups, ValueId is_probe,
                                   ValueId is_build, size_t capacity, ErrorClass overflow_error)
    : ProductExpansion(context, ComputeLayout(context, groups, is_probe, is_build, capacity, overflow_error),
                       capacity) {}

ProductExpansion::ProductExpansion(const SecureContext& context, const Layout& layout, size_t capacity)
    : builder_(&context.GetBuilder()),
      probe_gather_(context, layout.probe_starts, capacity),
      build_gather_(context, layout.build_starts, capacity) {
  const ValueId strides = builder_->AddLinear({{1, probe_gather_.CopyToTargets(layout.slopes)}}, 1);
  const ValueId offsets = probe_gather_.CopyToTargets(layout.offsets);
  transposition_ =
      builder_->AddPlacement(AddVectors(*builder_, {offsets, builder_->AddRowIndexProduct(strides)}));
}

ValueId ProductExpansion::CopyProbeRows(ValueId sorted) const {
  return builder_->AddPermute(transposition_, probe_gather_.CopyToTargets(AppendZeroRow(*builder_, sorted)));
}

ValueId ProductExpansion::CopyBuildRows(ValueId sorted) const {
  return build_gather_.CopyToTargets(AppendZeroRow(*builder_, sorted));
}

ValueId ProductExpansion::SumByProbeRow(ValueId pair_value) const {
  const ValueId sums = probe_gather_.SumToSources(builder_->AddPermute(transposition_, pair_value, true));
  return SliceRows(*builder_, sums, 0, builder_->GetShape(sums).row_count - 1);
}

}  // namespace tercet
