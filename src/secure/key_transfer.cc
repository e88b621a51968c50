#include "secure/key_transfer.h"

#include "secure/vectors.h"

namespace tercet {

KeyTransfer::KeyTransfer(ProgramBuilder& builder, const Grouping& grouping,
                         std::vector<size_t> part_row_counts, std::set<size_t> sources,
                         std::set<size_t> targets)
    : builder_(builder),
      part_row_counts_(std::move(part_row_counts)),
      sources_(std::move(sources)),
      targets_(std::move(targets)),
      repeats_sources_(CountPartRows(sources_) <= CountPartRows(targets_)),
      placement_(BuildPlacement(grouping)) {}

size_t KeyTransfer::CountPartRows(const std::set<size_t>& parts) const {
  size_t row_count = 0;
  for (const size_t part : parts) row_count += part_row_counts_[part];
  return row_count;
}

// Orders the outer rows, the inner rows and the outer rows again by key, and within a key in that sequence.
ValueId KeyTransfer::BuildPlacement(const Grouping& grouping) const {
  const std::set<size_t>& outer_parts = repeats_sources_ ? sources_ : targets_;
  const std::set<size_t>& inner_parts = repeats_sources_ ? targets_ : sources_;
  const ValueId ones = builder_.AddConstant(ShareKind::kArithmetic, grouping.GetShape(), {1});
  // In sorted order: the number of rows of `parts` up to and including each row.
  const auto rank_rows = [&](const std::set<size_t>& parts) {
    std::vector<RowSegment> indicator;
    indicator.reserve(part_row_counts_.size());
    for (size_t part = 0; part < part_row_counts_.size(); ++part)
      indicator.push_back(
          {parts.contains(part) ? std::optional(ones) : std::nullopt, part_row_counts_[part]});
    return builder_.AddPrefixSum(grouping.Sort(builder_.AddRows(indicator)));
  };
  const ValueId outer_ranks = rank_rows(outer_parts);
  const ValueId inner_ranks = rank_rows(inner_parts);
  // In group order: the number of rows up to the end of the group, and before its start.
  const ValueId outer_ends = grouping.TakeLast(outer_ranks);
  const ValueId inner_ends = grouping.TakeLast(inner_ranks);
  const ValueId outer_starts = ShiftRows(builder_, outer_ends, -1);
  const ValueId inner_starts = ShiftRows(builder_, inner_ends, -1);

  std::vector<RowSegment> destinations;
  const auto append_rows = [&](const std::set<size_t>& parts, ValueId ranks,
                               const std::vector<ValueId>& others) {
    const ValueId offsets = builder_.AddMask(*grouping.IsGroup().terms.begin(), AddVectors(builder_, others));
    const ValueId all_parts =
        grouping.Unsort(builder_.AddLinear({{1, ranks}, {1, grouping.SpreadGroups(offsets)}}, -1));
    size_t start = 0;
    for (size_t part = 0; part < part_row_counts_.size(); start += part_row_counts_[part++]) {
      if (parts.contains(part)) destinations.push_back({all_parts, part_row_counts_[part], start});
    }
  };
  append_rows(outer_parts, outer_ranks, {outer_starts, inner_starts});
  append_rows(inner_parts, inner_ranks, {outer_starts, outer_ends});
  append_rows(outer_parts, outer_ranks, {outer_ends, inner_ends});
  return builder_.AddPlacement(builder_.AddRows(destinations));
}

ValueId KeyTransfer::SumIntoPart(ValueId source_rows, size_t target) const {
  const size_t source_count = CountPartRows(sources_);
  const size_t target_count = CountPartRows(targets_);
  const size_t start = CountPartRows({targets_.begin(), targets_.find(target)});
  const auto accumulate = [&](const std::vector<RowSegment>& segments) {
    const ValueId sums = builder_.AddPrefixSum(builder_.AddPermute(placement_, builder_.AddRows(segments)));
    return builder_.AddPermute(placement_, sums, true);
  };
  const auto slice_target = [&](ValueId sums, size_t offset) {
    return SliceRows(builder_, sums, offset + start, part_row_counts_[target]);
  };
  if (repeats_sources_) {
    const bool is_boolean = builder_.GetKind(source_rows) == ShareKind::kBoolean;
    const ValueId negated = is_boolean ? source_rows : builder_.AddLinear({{-1, source_rows}});
    return slice_target(
        accumulate({{source_rows, source_count}, {.count = target_count}, {negated, source_count}}),
        source_count);
  }
  const ValueId sums =
      accumulate({{.count = target_count}, {source_rows, source_count}, {.count = target_count}});
  return SubtractVectors(builder_, slice_target(sums, target_count + source_count), slice_target(sums, 0));
}

}  // namespace tercet
