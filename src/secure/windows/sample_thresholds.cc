#include "secure/windows/sample_thresholds.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>

#include "mpc/circuits/integer_circuits.h"
#include "secure/expressions/row_circuit.h"
#include "secure/indexed_read.h"
#include "secure/row_sort.h"
#include "secure/vectors.h"
#include "secure/windows/sorted_frames.h"

namespace tercet {
namespace {

// One uniformly chosen row of every `interval` rows of the Boolean `value`, which is padded with zero rows.
ValueId DrawSample(ProgramBuilder& builder, ValueId value, size_t interval) {
  const size_t row_count = (builder.GetShape(value).row_count + interval - 1) / interval;
  return SelectSlice(
      builder, value,
      builder.AddRandomBits(SliceRows(builder, value, 0, row_count), std::countr_zero(interval)));
}

// A sample, sorted by group and key within RowScope::kTable.
struct SortedSample {
  Shape shape;
  ValueId group = 0;  // the group's index, then a plane that is 1 in valid rows
  ValueId key = 0;
};

SortedSample SortSample(const SecureContext& context, const GroupedKeys& input, size_t interval) {
  ProgramBuilder& builder = context.GetBuilder();
  const RowOperations input_rows = context.GetRows(builder.GetShape(input.key));
  const ValueId drawn = DrawSample(builder,
                                   input_rows.ConcatenateBits({input.key, NumberGroups(builder, input.groups),
                                                               input_rows.GetBit(input.is_valid)}),
                                   interval);
  const size_t bit_width = builder.GetBitWidth(drawn);
  const SecretValue planes = MakeUnsignedValue(builder, drawn);
  const Block block =
      DistributeForSort(context, {{.shape = builder.GetShape(drawn), .columns = {{0, planes}}}}).front();
  const RowOperations rows = context.GetRows(block.shape);
  const ValueId sample = rows.GetBits(rows.Mask(block.columns.at(0), block.is_valid));
  const RowSort sort(builder, sample, RowScope::kTable);
  const size_t key_width = builder.GetBitWidth(input.key);
  return {block.shape, sort.Sort(rows.SliceBits(sample, key_width, bit_width - key_width)),
          sort.Sort(rows.SliceBits(sample, 0, key_width))};
}

// One plane per boundary, which is 1 in the rows at or after it. Each plane implies the one before it.
ValueId TestBoundaries(const SecureContext& context, const WindowFrames& frames,
                       const RankBrackets& brackets) {
  ProgramBuilder& builder = context.GetBuilder();
  const RowOperations rows = context.GetRows(frames.GetShape());
  const ValueId position =
      brackets.counts_distinct_keys ? frames.GetDenseRank() : frames.CountRows(kUpToCurrentRow);
  const ValueId group_size = frames.CountRows(kWholePartition);
  std::vector<ValueId> planes;
  for (const auto& [slope, offset] : brackets.boundaries) {
    const ValueId excess =
        builder.AddLinear({{kRankDenominator, position}, {-slope, group_size}}, -kRankDenominator * offset);
    const BigInt magnitude =
        BigInt(kRankDenominator + std::abs(slope)) * frames.GetShape().GetTotalRowCount() +
        kRankDenominator * std::abs(offset);
    planes.push_back(rows.GetBit(rows.Negate(rows.TestNegative(excess, magnitude))));
  }
  return ApplyCircuit(rows, "order boundaries", {{rows.ConcatenateBits(planes)}},
                      [](CircuitBuilder& circuit, auto words) {
                        Word reached = words[0];
                        // Move each start back to the later starts, then each boundary forward to the one
                        // before it.
                        for (size_t index = reached.size(); index >= 4; index -= 2)
                          reached[index - 4] = circuit.Or(reached[index - 4], reached[index - 2]);
                        for (size_t index = 1; index < reached.size(); ++index)
                          reached[index] = circuit.And(reached[index], reached[index - 1]);
                        return reached;
                      });
}

// One plane per boundary, which is 1 in the first row at or after it unless that is the group's first row
// and the boundaries count rows.
ValueId MarkBoundaries(const SecureContext& context, const SortedSample& sample,
                       const RankBrackets& brackets) {
  ProgramBuilder& builder = context.GetBuilder();
  const RowOperations rows = context.GetRows(sample.shape);
  const Grouping groups = Grouping::FindRuns(builder, sample.group, RowScope::kTable);
  const SortedFrames frames(
      context, groups,
      Grouping::FindRuns(builder, rows.ConcatenateBits({sample.key, sample.group}), RowScope::kTable));
  const ValueId reached = TestBoundaries(context, frames, brackets);
  const ValueId is_valid = rows.SliceBits(sample.group, builder.GetBitWidth(sample.group) - 1, 1);
  const Condition has_previous_row = frames.HasRowAt(-1);
  ValueId previous = ShiftRows(builder, reached, -1, RowScope::kTable);
  Condition can_mark{.terms = {is_valid}};
  if (brackets.counts_distinct_keys) {
    previous = builder.AddMask(rows.GetBit(has_previous_row), previous);
  } else {
    can_mark = Conjoin(can_mark, has_previous_row);
  }
  const ValueId marks = SubtractVectors(builder, reached, previous);
  return builder.AddMask(rows.GetBit(can_mark), marks);
}

// The rows of each partition of `values` in which a plane of the last value is 1, then other rows, at most
// `row_count` in all.
std::vector<ValueId> CompactMarkedRows(ProgramBuilder& builder, std::vector<ValueId> values,
                                       size_t row_count) {
  const Shape shape = builder.GetShape(values.back());
  if (shape.row_count <= row_count) return values;
  const ValueId compaction = BuildCompaction(
      builder,
      ApplyCircuit({builder, shape}, "any plane", {{values.back()}},
                   [](CircuitBuilder& circuit, auto words) { return Word{circuit.OrAll(words[0])}; }));
  for (ValueId& value : values)
    value = SliceRows(builder, builder.AddPermute(compaction, value), 0, row_count);
  return values;
}

// Row boundary * group_count + group holds the marked key, then a plane that is 1 if there is one.
ValueId TabulateMarkedKeys(const SecureContext& context, const SortedSample& sample, ValueId marks,
                           size_t group_count) {
  ProgramBuilder& builder = context.GetBuilder();
  const size_t boundary_count = builder.GetBitWidth(marks);
  const size_t entry_count = group_count * boundary_count;
  std::vector<ValueId> marked = CompactMarkedRows(builder, {sample.key, sample.group, marks}, entry_count);
  for (ValueId& value : marked) value = builder.AddExchange(value, 1);
  marked = CompactMarkedRows(builder, marked, entry_count);
  const size_t marked_count = builder.GetShape(marked.front()).row_count;

  // Pairs every entry with every marked row.
  const Shape pairs{1, entry_count * marked_count};
  const auto repeat_marked_rows = [&](ValueId value) {
    return CircuitOperand{
        builder.AddRows({{.source = value, .count = pairs.row_count, .period = marked_count}})};
  };
  std::vector<BigInt> entry_groups;
  std::vector<BigInt> entry_boundaries;
  for (size_t pair = 0; pair < pairs.row_count; ++pair) {
    entry_groups.emplace_back(pair / marked_count % group_count);
    entry_boundaries.push_back(GetPowerOfTwo(pair / marked_count / group_count));
  }
  const ValueId matching_keys = ApplyCircuit(
      context.GetRows(pairs), "match marked key",
      {repeat_marked_rows(marked[0]),
       repeat_marked_rows(marked[1]),
       repeat_marked_rows(marked[2]),
       {builder.AddConstant(ShareKind::kBoolean, pairs, entry_groups, builder.GetBitWidth(sample.group) - 1)},
       {builder.AddConstant(ShareKind::kBoolean, pairs, entry_boundaries, boundary_count)}},
      [](CircuitBuilder& circuit, auto words) {
        Wire has_mark = kFalseWire;
        for (size_t index = 0; index < words[2].size(); ++index)
          has_mark = circuit.Xor(has_mark, circuit.And(words[2][index], words[4][index]));
        const Wire matches =
            circuit.And(has_mark, TestEqual(circuit, ResizeWord(words[1], words[3].size()), words[3]));
        return MaskWord(circuit, matches, ConcatenateWords({words[0], {kTrueWire}}));
      });
  const ValueId totals = builder.AddRows({{.source = builder.AddPrefixSum(matching_keys),
                                           .count = entry_count,
                                           .start = marked_count - 1,
                                           .stride = static_cast<int64_t>(marked_count)}});
  return SubtractVectors(builder, totals, ShiftRows(builder, totals, -1));
}

// One step of the binary search: `high_planes` of the zone, extended by the plane `plane`. A threshold that
// the sample lacks follows all keys, except for the start of the first bracket, which is the key zero.
ValueId RefineZone(const SecureContext& context, const GroupedKeys& input, ValueId thresholds,
                   std::optional<ValueId> high_planes, size_t plane, const RankBrackets& brackets) {
  ProgramBuilder& builder = context.GetBuilder();
  const size_t boundary_count = brackets.boundaries.size();
  std::vector<size_t> boundaries;
  for (size_t boundary = (size_t{1} << plane) - 1; boundary < boundary_count; boundary += size_t{2} << plane)
    boundaries.push_back(boundary);
  const ValueId threshold = LookUpByGroup(builder, input.groups, thresholds, high_planes, boundaries);
  const bool has_first_start = plane == 0 && boundary_count % 2 == 0 && !brackets.counts_distinct_keys;
  const auto build_step = [&](CircuitBuilder& circuit, std::span<const Word> words) {
    const Wire exists = circuit.Or(
        words[1].back(), has_first_start ? CircuitBuilder::Not(circuit.OrAll(words[2])) : kFalseWire);
    const Wire is_before = TestLess(circuit, words[0], SliceWord(words[1], 0, words[0].size()));
    return ConcatenateWords({{circuit.And(exists, CircuitBuilder::Not(is_before))}, words[2]});
  };
  return ApplyCircuit(context.GetRows(builder.GetShape(input.key)),
                      fmt::format("refine zone {}", has_first_start),
                      {{input.key}, {threshold}, {high_planes}}, build_step);
}

}  // namespace

ValueId LookUpByZone(ProgramBuilder& builder, const RowGroups& groups, ValueId table, ValueId zone) {
  std::vector<size_t> boundaries(builder.GetShape(table).row_count / builder.GetBitWidth(groups.flags) + 1);
  std::iota(boundaries.begin() + 1, boundaries.end(), 0);
  return boundaries.size() == 2 ? LookUpByGroup(builder, groups, table)
                                : LookUpByGroup(builder, groups, table, zone, boundaries);
}

Zones ComputeZones(const SecureContext& context, GroupedKeys rows, const RankBrackets& brackets) {
  ProgramBuilder& builder = context.GetBuilder();
  const Shape shape = builder.GetShape(rows.key);
  if (brackets.tie_breaker_width > 0)
    rows.key = context.GetRows(shape).ConcatenateBits(
        {builder.AddRandomBits(rows.key, brackets.tie_breaker_width), rows.key});
  const SortedSample sample = SortSample(context, rows, brackets.sampling_interval);
  const ValueId table = TabulateMarkedKeys(context, sample, MarkBoundaries(context, sample, brackets),
                                           builder.GetBitWidth(rows.groups.flags));
  const ValueId thresholds = builder.AddBroadcast(table, shape.partition_count);
  std::optional<ValueId> zone;
  for (size_t plane = std::bit_width(brackets.boundaries.size()); plane-- > 0;)
    zone = RefineZone(context, rows, thresholds, zone, plane, brackets);
  const RowOperations operations = context.GetRows(shape);
  const ValueId marked_key = operations.ConcatenateBits({rows.key, operations.GetBit({})});
  return {*zone, operations.TestEqualBits(marked_key, LookUpByZone(builder, rows.groups, thresholds, *zone)),
          thresholds};
}

}  // namespace tercet
