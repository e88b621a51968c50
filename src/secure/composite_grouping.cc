#include "secure/composite_grouping.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "mpc/planning/radix_sort.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// A wider suffix may be cheaper to sort by comparisons.
constexpr size_t kMaxRadixSuffixWidth = 20;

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

// The stable permutation of the concatenated parts into the order of their prefixes. `accumulate` computes
// the prefix sums, in that order, of one value per run.
ValueId PlaceByPrefix(ProgramBuilder& builder, const std::vector<Grouping>& runs,
                      const std::function<ValueId(const std::vector<ValueId>&)>& accumulate) {
  std::vector<ValueId> run_lengths;
  for (const Grouping& part : runs) {
    const ValueId ones = builder.AddConstant(ShareKind::kArithmetic, part.GetShape(), {1});
    run_lengths.push_back(builder.AddMask(*part.IsGroup().terms.begin(), part.SumGroups(ones)));
  }
  const ValueId run_ends = accumulate(run_lengths);
  return builder.AddPlacement(MapParts(builder, runs, run_ends, [&](const Grouping& part, ValueId ends) {
    const ValueId row_numbers = NumberRows(builder, part.GetShape());
    const ValueId shifts = builder.AddMask(*part.IsGroup().terms.begin(),
                                           SubtractVectors(builder, ends, part.TakeLast(row_numbers)));
    return builder.AddLinear({{1, row_numbers}, {1, part.SpreadGroups(shifts)}}, -1);
  }));
}

std::vector<Grouping> FindAllPrefixRuns(ProgramBuilder& builder, const std::vector<ValueId>& is_prefix_end) {
  std::vector<Grouping> runs;
  runs.reserve(is_prefix_end.size());
  for (const ValueId bit : is_prefix_end) runs.push_back(FindPrefixRuns(builder, bit));
  return runs;
}

// The permutation after which the rows of each suffix are adjacent, in the order `by_prefix` or its reverse.
ValueId SortBySuffix(ProgramBuilder& builder, ValueId by_prefix, ValueId suffix) {
  if (builder.GetBitWidth(suffix) <= kMaxRadixSuffixWidth)
    return AddReflectedRadixSort(builder, suffix, by_prefix);
  const ValueId by_suffix = builder.AddSort(builder.AddPermute(by_prefix, suffix));
  const ValueId positions = builder.AddLinear({{1, NumberRows(builder, builder.GetShape(suffix))}}, -1);
  return builder.AddPlacement(
      builder.AddPermute(by_prefix, builder.AddPermute(by_suffix, positions, true), true));
}

// Finishes the order `by_prefix`. `run_numbers` has the planes of the number of each run's prefix. The
// padding's number is 0, as SpreadGroups requires.
Grouping GroupBySuffix(ProgramBuilder& builder, const std::vector<Grouping>& runs, ValueId by_prefix,
                       ValueId run_numbers, ValueId suffix) {
  const ValueId sort = SortBySuffix(builder, by_prefix, suffix);

  const ValueId key =
      RowOperations(builder, builder.GetShape(suffix))
          .ConcatenateBits({MapParts(builder, runs, run_numbers, &Grouping::SpreadGroups), suffix});
  const ValueId is_group_end = Grouping::FindRuns(builder, builder.AddPermute(sort, key)).GetGroupEnds();
  return {builder, sort, is_group_end, BuildCompaction(builder, is_group_end), runs.size()};
}

}  // namespace

Grouping GroupByCompositeKey(ProgramBuilder& builder, const Grouping& prefixes,
                             const std::vector<ValueId>& is_prefix_end, ValueId suffix) {
  const std::vector<Grouping> runs = FindAllPrefixRuns(builder, is_prefix_end);
  const ValueId by_prefix = PlaceByPrefix(builder, runs, [&](const std::vector<ValueId>& lengths) {
    return prefixes.Unsort(builder.AddPrefixSum(prefixes.Sort(ConcatenateRows(builder, lengths))));
  });
  return GroupBySuffix(builder, runs, by_prefix, prefixes.NumberGroups(0), suffix);
}

// A part can have more runs than `prefixes` has rows for it: its padding, or any run after an error. These
// excess runs follow all others, so that the destinations are a permutation for any arguments (I4).
Grouping ExtendObliviousGrouping(ProgramBuilder& builder, const Grouping& prefixes,
                                 const std::vector<RowSegment>& prefix_rows, ValueId is_listed,
                                 const std::vector<ValueId>& is_prefix_end, ValueId suffix) {
  const std::vector<Grouping> runs = FindAllPrefixRuns(builder, is_prefix_end);
  const size_t prefix_row_count = prefixes.GetShape().row_count;
  const auto count_matched_rows = [&](size_t part) {
    return std::min<size_t>(prefix_rows[part].count, runs[part].GetShape().row_count);
  };
  const auto count_excess_rows = [&](size_t part) {
    return runs[part].GetShape().row_count - count_matched_rows(part);
  };
  // To the rows of `runs`. Excess rows come from `excess`, from row `prefix_row_count` on, or are zero.
  const auto move_to_runs = [&](ValueId matched, std::optional<ValueId> excess) {
    std::vector<RowSegment> segments;
    for (size_t part = 0, start = prefix_row_count; part < runs.size(); start += count_excess_rows(part++)) {
      segments.push_back({matched, count_matched_rows(part), prefix_rows[part].start});
      if (count_excess_rows(part) > 0)
        segments.push_back({excess, count_excess_rows(part), excess ? start : 0});
    }
    return builder.AddRows(segments);
  };
  const ValueId by_prefix = PlaceByPrefix(builder, runs, [&](const std::vector<ValueId>& lengths) {
    std::map<size_t, ValueId> matched_by_start;
    std::vector<RowSegment> ordered = {{.count = prefix_row_count}};
    for (size_t part = 0; part < runs.size(); ++part) {
      matched_by_start[prefix_rows[part].start] = PadRows(
          builder, SliceRows(builder, lengths[part], 0, count_matched_rows(part)), prefix_rows[part].count);
      if (count_excess_rows(part) > 0)
        ordered.push_back({lengths[part], count_excess_rows(part), count_matched_rows(part)});
    }
    const auto matched = std::views::values(matched_by_start);
    ordered.front().source = prefixes.Sort(ConcatenateRows(builder, {matched.begin(), matched.end()}));
    const ValueId sums = builder.AddPrefixSum(builder.AddRows(ordered));
    return move_to_runs(prefixes.Unsort(SliceRows(builder, sums, 0, prefix_row_count)), sums);
  });
  const ValueId numbers = builder.AddMask(is_listed, prefixes.NumberGroups(1));
  return GroupBySuffix(builder, runs, by_prefix, move_to_runs(numbers, std::nullopt), suffix);
}

}  // namespace tercet
