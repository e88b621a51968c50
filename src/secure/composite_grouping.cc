#include "secure/composite_grouping.h"

#include "secure/vectors.h"

namespace tercet {
namespace {

// Counts from 1.
ValueId NumberRows(ProgramBuilder& builder, Shape shape) {
  return builder.AddPrefixSum(builder.AddConstant(ShareKind::kArithmetic, shape, {1}));
}

// The runs of one part's rows with equal prefixes. The padding is one more run.
Grouping FindPrefixRuns(ProgramBuilder& builder, ValueId is_prefix_end) {
  const Shape shape = builder.GetShape(is_prefix_end);
  const ValueId is_run_end =
      builder.AddRows({{is_prefix_end, shape.row_count - 1}, {RowOperations(builder, shape).GetBit({}), 1}});
  return {builder, std::nullopt, is_run_end, BuildCompaction(builder, is_run_end), SIZE_MAX};
}

// Applies `map` to each part's rows of `value`, and concatenates the results.
ValueId MapParts(ProgramBuilder& builder, const std::vector<Grouping>& parts, ValueId value,
                 const std::function<ValueId(const Grouping&, ValueId)>& map) {
  std::vector<ValueId> results;
  size_t start = 0;
  for (const Grouping& part : parts) {
    results.push_back(map(part, SliceRows(builder, value, start, part.GetShape().row_count)));
    start += part.GetShape().row_count;
  }
  return ConcatenateRows(builder, results);
}

// The stable permutation of the concatenated parts into the order of their prefixes.
ValueId PlaceByPrefix(ProgramBuilder& builder, const Grouping& prefixes, const std::vector<Grouping>& runs) {
  std::vector<ValueId> run_lengths;
  for (const Grouping& part : runs) {
    const ValueId ones = builder.AddConstant(ShareKind::kArithmetic, part.GetShape(), {1});
    run_lengths.push_back(builder.AddMask(*part.IsGroup().terms.begin(), part.SumGroups(ones)));
  }
  const ValueId run_ends =
      prefixes.Unsort(builder.AddPrefixSum(prefixes.Sort(ConcatenateRows(builder, run_lengths))));
  return builder.AddPlacement(MapParts(builder, runs, run_ends, [&](const Grouping& part, ValueId ends) {
    const ValueId row_numbers = NumberRows(builder, part.GetShape());
    const ValueId shifts = builder.AddMask(*part.IsGroup().terms.begin(),
                                           SubtractVectors(builder, ends, part.TakeLast(row_numbers)));
    return builder.AddLinear({{1, row_numbers}, {1, part.SpreadGroups(shifts)}}, -1);
  }));
}

// The planes of the number of each row's prefix. The padding's number is 0, as SpreadGroups requires.
ValueId NumberPrefixes(ProgramBuilder& builder, const Grouping& prefixes, const std::vector<Grouping>& runs) {
  const Shape shape = prefixes.GetShape();
  const ValueId earlier_ends = ShiftRows(builder, builder.AddArithmetic(prefixes.GetGroupEnds(), false), -1);
  const ValueId numbers = RowOperations(builder, shape)
                              .GetBits(MakeArithmeticValue(builder.AddPrefixSum(earlier_ends), kBigintType,
                                                           {0, shape.row_count - 1}));
  return MapParts(builder, runs, prefixes.Unsort(numbers), &Grouping::SpreadGroups);
}

}  // namespace

Grouping GroupByCompositeKey(ProgramBuilder& builder, const Grouping& prefixes,
                             const std::vector<ValueId>& is_prefix_end, ValueId suffix) {
  std::vector<Grouping> runs;
  runs.reserve(is_prefix_end.size());
  for (const ValueId bit : is_prefix_end) runs.push_back(FindPrefixRuns(builder, bit));
  const ValueId by_prefix = PlaceByPrefix(builder, prefixes, runs);
  const ValueId by_suffix = builder.AddSort(builder.AddPermute(by_prefix, suffix));
  const ValueId positions = builder.AddLinear({{1, NumberRows(builder, prefixes.GetShape())}}, -1);
  const ValueId sort = builder.AddPlacement(
      builder.AddPermute(by_prefix, builder.AddPermute(by_suffix, positions, true), true));

  const ValueId key = RowOperations(builder, prefixes.GetShape())
                          .ConcatenateBits({NumberPrefixes(builder, prefixes, runs), suffix});
  const ValueId is_group_end = Grouping::FindRuns(builder, builder.AddPermute(sort, key)).GetGroupEnds();
  return {builder, sort, is_group_end, BuildCompaction(builder, is_group_end), runs.size()};
}

}  // namespace tercet
