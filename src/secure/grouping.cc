#include "secure/grouping.h"

#include <algorithm>

#include "secure/vectors.h"

namespace tercet {
namespace {

ValueId FindRunEnds(ProgramBuilder& builder, ValueId key) {
  const Shape shape = builder.GetShape(key);
  const RowOperations rows(builder, shape);
  const ValueId has_next_row = ShiftRows(builder, rows.GetBit({}), 1);
  const Condition equals_next = rows.TestEqualBits(key, ShiftRows(builder, key, 1));
  return rows.GetBit(rows.Negate(Conjoin(equals_next, {.terms = {has_next_row}})));
}

}  // namespace

Grouping::Grouping(ProgramBuilder& builder, std::optional<ValueId> sort, ValueId is_group_end,
                   ValueId compaction, size_t max_group_size)
    : builder_(&builder),
      sort_(sort),
      is_group_end_(is_group_end),
      compaction_(compaction),
      max_group_size_(std::min(max_group_size, builder.GetShape(is_group_end).row_count)) {}

Grouping Grouping::SortByKey(ProgramBuilder& builder, ValueId key, std::optional<size_t> max_group_size) {
  const ValueId sort = builder.AddSort(key);
  const ValueId is_group_end = FindRunEnds(builder, builder.AddPermute(sort, key));
  return {builder, sort, is_group_end, BuildCompaction(builder, is_group_end),
          max_group_size.value_or(SIZE_MAX)};
}

Grouping Grouping::FindRuns(ProgramBuilder& builder, ValueId key) {
  const ValueId is_group_end = FindRunEnds(builder, key);
  return {builder, std::nullopt, is_group_end, BuildCompaction(builder, is_group_end), SIZE_MAX};
}

Grouping Grouping::SelectRows(std::vector<RowSegment> segments, size_t max_group_size) const {
  const Shape shape = GetShape();
  const auto select = [&](ValueId value) {
    for (RowSegment& segment : segments) segment.source = value;
    return builder_->AddRows(segments);
  };
  const ValueId ones = builder_->AddConstant(ShareKind::kArithmetic, shape, {1});
  std::vector<RowSegment> indicator;
  size_t row = 0;
  for (const RowSegment& segment : segments) {
    indicator.push_back({.count = segment.start - row});
    indicator.push_back({.source = ones, .count = segment.count});
    row = segment.start + segment.count;
  }
  indicator.push_back({.count = shape.row_count - row});
  const ValueId ranks = Unsort(builder_->AddPrefixSum(Sort(builder_->AddRows(indicator))));
  const ValueId sort = builder_->AddPlacement(builder_->AddLinear({{1, select(ranks)}}, -1));

  // Groups are numbered from 1, so the last row differs from the zero that is shifted in after it.
  const ValueId earlier_ends = ShiftRows(*builder_, builder_->AddArithmetic(is_group_end_, false), -1);
  const ValueId all_numbers = builder_->AddLinear({{1, Unsort(builder_->AddPrefixSum(earlier_ends))}}, 1);
  const ValueId numbers = builder_->AddPermute(sort, select(all_numbers));
  const RowOperations rows(*builder_, builder_->GetShape(numbers));
  const BigInt max_number = shape.row_count;
  const ValueId is_group_end = rows.GetBit(rows.TestNonzero(
      SubtractVectors(*builder_, numbers, ShiftRows(*builder_, numbers, 1)), {-max_number, max_number}));
  return {*builder_, sort, is_group_end, BuildCompaction(*builder_, is_group_end), max_group_size};
}

ValueId Grouping::Sort(ValueId value) const { return sort_ ? builder_->AddPermute(*sort_, value) : value; }

ValueId Grouping::Unsort(ValueId sorted) const {
  return sort_ ? builder_->AddPermute(*sort_, sorted, true) : sorted;
}

ValueId Grouping::TakeLast(ValueId sorted) const { return builder_->AddPermute(compaction_, sorted); }

ValueId Grouping::SumGroups(ValueId sorted) const {
  const ValueId totals = TakeLast(builder_->AddPrefixSum(sorted));
  return SubtractVectors(*builder_, totals, ShiftRows(*builder_, totals, -1));
}

ValueId Grouping::SpreadGroups(ValueId group_value) const {
  // The differences, placed at the group ends, telescope to the group's value in a suffix sum.
  const ValueId differences = SubtractVectors(*builder_, group_value, ShiftRows(*builder_, group_value, 1));
  const ValueId placed = builder_->AddPermute(compaction_, differences, true);
  return ReverseRows(*builder_, builder_->AddPrefixSum(ReverseRows(*builder_, placed)));
}

SecretValue Grouping::ScanGroups(const SecretValue& sorted, const Combiner& combine) const {
  const Shape shape = GetShape();
  const RowOperations rows(*builder_, shape);
  // Holds in the rows whose group includes the row `distance` before them.
  ValueId reaches_back = ShiftRows(*builder_, rows.GetBit(rows.Negate({.terms = {is_group_end_}})), -1);
  SecretValue result = sorted;
  for (int64_t distance = 1; static_cast<size_t>(distance) < max_group_size_; distance *= 2) {
    const auto shift = [&](ValueId value) { return ShiftRows(*builder_, value, -distance); };
    const SecretValue earlier = MapValue(*builder_, shape, result, shift);
    result = combine(shape, rows.Restrict(earlier, {.terms = {reaches_back}}), result);
    reaches_back = rows.GetBit({.terms = {reaches_back, shift(reaches_back)}});
  }
  return result;
}

ValueId BuildCompaction(ProgramBuilder& builder, ValueId bit) {
  const Shape shape = builder.GetShape(bit);
  const ValueId rank = builder.AddPrefixSum(builder.AddArithmetic(bit, false));
  const ValueId total = builder.AddRows(
      {{.source = rank, .count = shape.row_count, .start = shape.row_count - 1, .stride = 0}});
  const ValueId row_number = builder.AddPrefixSum(builder.AddConstant(ShareKind::kArithmetic, shape, {1}));
  // A marked row goes to rank - 1, and another row to total + (row_number - rank) - 1.
  const ValueId unmarked = builder.AddLinear({{1, total}, {1, row_number}, {-1, rank}}, -1);
  const ValueId correction = builder.AddLinear({{2, rank}, {-1, total}, {-1, row_number}});
  const ValueId product = builder.AddProducts({{builder.AddArithmetic(bit, false), correction}});
  return builder.AddPlacement(AddVectors(builder, {unmarked, product}));
}

SecretValue MapValue(ProgramBuilder& builder, Shape shape, const SecretValue& value,
                     const std::function<ValueId(ValueId)>& map) {
  const RowMap map_first = [&](const std::vector<ValueId>& values) { return map(values.front()); };
  return MapRows(builder, {{.shape = shape, .columns = {{0, value}}}}, shape, map_first).columns.at(0);
}

}  // namespace tercet
