#include "secure/windows/row_groups.h"

#include <bit>

#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/lookup_circuit.h"
#include "secure/expressions/row_circuit.h"
#include "secure/operators/reducers.h"
#include "secure/operators/row_operators.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

RowGroups FindPublicGroups(ProgramBuilder& builder, const std::vector<Block>& blocks,
                           const std::vector<ColumnId>& columns) {
  std::vector<RowSegment> ranges(blocks.size(), {.stride = 0});
  for (const ColumnId column : columns) {
    const std::vector<SqlValue> values = ListPossibleValues(UniteColumnBounds(blocks, column));
    for (size_t index = 0; index < blocks.size(); ++index)
      ranges[index].start =
          ranges[index].start * values.size() +
          (std::ranges::find(values, blocks[index].columns.at(column).constant.value()) - values.begin());
  }
  const size_t group_count = CountDenseGroups(blocks, columns);
  std::vector<ValueId> flags(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    ranges[index].count = blocks[index].shape.row_count;
    flags[index] = builder.AddConstant(ShareKind::kBoolean, blocks[index].shape,
                                       {GetPowerOfTwo(ranges[index].start)}, group_count);
  }
  return {ConcatenateRows(builder, flags), ranges};
}

ValueId CountInPublicGroups(ProgramBuilder& builder, const RowGroups& groups, ValueId bit) {
  const size_t group_count = builder.GetBitWidth(groups.flags);
  std::vector<ValueId> counts;
  for (size_t start = 0; const RowSegment& range : groups.public_ranges) {
    const ValueId count =
        builder.AddRowSum(builder.AddArithmetic(SliceRows(builder, bit, start, range.count), false));
    counts.push_back(
        builder.AddRows({{.count = range.start}, {count, 1}, {.count = group_count - range.start - 1}}));
    start += range.count;
  }
  return SumPartitions(builder, AddVectors(builder, counts));
}

}  // namespace

RowGroups FindRowGroups(const SecureContext& context, const std::vector<Block>& blocks,
                        const std::vector<ColumnId>& columns) {
  ProgramBuilder& builder = context.GetBuilder();
  const auto is_public = [&](ColumnId column) {
    return IsConstantPerBlock(blocks, column) &&
           blocks.front().columns.at(column).type.kind != TypeKind::kDouble;
  };
  const auto keeps_partitions = [&](const Block& block) {
    return block.shape.partition_count == blocks.front().shape.partition_count;
  };
  if (std::ranges::all_of(columns, is_public) && std::ranges::all_of(blocks, keeps_partitions))
    return FindPublicGroups(builder, blocks, columns);
  std::vector<Block> groups = {ConcatenateBlocks(builder, blocks)};
  groups.front().is_valid = {};
  for (const ColumnId column : columns) groups = SplitByValue(context, groups, column);
  const RowOperations rows = context.GetRows(groups.front().shape);
  std::vector<ValueId> flags;
  flags.reserve(groups.size());
  for (const Block& group : groups) flags.push_back(rows.GetBit(group.is_valid));
  return {rows.ConcatenateBits(flags)};
}

ValueId NumberGroups(ProgramBuilder& builder, const RowGroups& groups) {
  return ApplyCircuit({builder, builder.GetShape(groups.flags)}, "encode one-hot", {{groups.flags}},
                      [](CircuitBuilder& circuit, auto words) {
                        Word code(std::bit_width(words[0].size()), kFalseWire);
                        for (size_t group = 0; group < words[0].size(); ++group)
                          code = XorWords(
                              circuit, code,
                              MaskWord(circuit, words[0][group], MakeConstantWord(group, code.size())));
                        return code;
                      });
}

ValueId LookUpByGroup(ProgramBuilder& builder, const RowGroups& groups, ValueId table,
                      std::optional<ValueId> index, const std::vector<size_t>& entries) {
  const RowOperations rows(builder, builder.GetShape(groups.flags));
  const size_t group_count = builder.GetBitWidth(groups.flags);
  const bool is_public = !groups.public_ranges.empty();
  std::vector<CircuitOperand> operands = {
      is_public ? GetOperand(rows, Condition{}) : CircuitOperand{groups.flags}, {index}};
  for (const size_t entry : entries) {
    for (size_t group = 0; group < (is_public ? 1 : group_count); ++group) {
      std::vector<RowSegment> segments = groups.public_ranges;
      if (!is_public) segments = {{.count = rows.GetShape().row_count, .start = group, .stride = 0}};
      for (RowSegment& segment : segments) {
        segment.source = table;
        segment.start += entry * group_count;
      }
      operands.push_back({builder.AddRows(segments)});
    }
  }
  return ApplyCircuit(rows, "look up by group", operands, [](CircuitBuilder& circuit, auto words) {
    Word selectors;
    for (const Wire has_index : DecodeWord(circuit, words[1]))
      selectors = ConcatenateWords({selectors, MaskWord(circuit, has_index, words[0])});
    return SelectOneHot(circuit, selectors, words.subspan(2));
  });
}

SecretValue CountByGroup(ProgramBuilder& builder, const RowGroups& groups, const Condition& condition) {
  const RowOperations rows(builder, builder.GetShape(groups.flags));
  const ValueId bit = rows.GetBit(condition);
  SecretValue count = MakeArithmeticValue(groups.public_ranges.empty()
                                              ? CountSetBits(builder, builder.AddMask(bit, groups.flags))
                                              : CountInPublicGroups(builder, groups, bit),
                                          kBigintType, {0, rows.GetShape().GetTotalRowCount()});
  // Passing through the Boolean form keeps the indicators of all rows in a narrow ring.
  count.bits = RowOperations(builder, {1, builder.GetBitWidth(groups.flags)}).GetBits(count);
  count.arithmetic = builder.AddArithmetic(*count.bits, false);
  return count;
}

}  // namespace tercet
