#include "secure/partition_sequence.h"

#include "secure/value_operations.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Partition p of the result is partition p + offset of `value`, or zero. After an exchange every task has a
// subpartition of each partition, so the shift is local there.
ValueId ShiftPartitions(ProgramBuilder& builder, ValueId value, int64_t offset) {
  if (offset == 0) return value;
  const auto [partition_count, row_count] = builder.GetShape(value);
  const size_t subpartition_count = row_count < partition_count ? 1 : partition_count;
  const size_t padded_count = RoundUpToMultiple(row_count, subpartition_count);
  const ValueId subpartitions = builder.AddExchange(
      builder.AddRows({{.source = value, .count = row_count}, {.count = padded_count - row_count}}),
      subpartition_count);
  const ValueId shifted =
      ShiftRows(builder, subpartitions, offset * static_cast<int64_t>(padded_count / subpartition_count));
  return SliceRows(builder, builder.AddExchange(shifted, partition_count), 0, row_count);
}

}  // namespace

ValueId ShiftRows(ProgramBuilder& builder, ValueId value, int64_t offset, RowScope scope) {
  const Shape shape = builder.GetShape(value);
  if (scope == RowScope::kPartition || shape.partition_count == 1) return ShiftRows(builder, value, offset);
  const auto row_count = static_cast<int64_t>(shape.row_count);
  const int64_t first_row = (offset % row_count + row_count) % row_count;
  const int64_t partition_offset = (offset - first_row) / row_count;
  const ValueId head =
      ShiftPartitions(builder, SliceRows(builder, value, first_row, row_count - first_row), partition_offset);
  if (first_row == 0) return head;
  return ConcatenateRows(builder, {head, ShiftPartitions(builder, SliceRows(builder, value, 0, first_row),
                                                         partition_offset + 1)});
}

ValueId SumPrefixes(ProgramBuilder& builder, ValueId value, RowScope scope) {
  const Shape shape = builder.GetShape(value);
  const ValueId prefixes = builder.AddPrefixSum(value);
  if (scope == RowScope::kPartition || shape.partition_count == 1) return prefixes;
  const ValueId totals = builder.AddExchange(SliceRows(builder, prefixes, shape.row_count - 1, 1), 1);
  const ValueId offsets =
      builder.AddExchange(ShiftRows(builder, builder.AddPrefixSum(totals), -1), shape.partition_count);
  return AddVectors(
      builder, {prefixes, builder.AddRows({{.source = offsets, .count = shape.row_count, .stride = 0}})});
}

ValueId SumRows(ProgramBuilder& builder, ValueId value, RowScope scope) {
  const ValueId sums = builder.AddRowSum(value);
  return scope == RowScope::kTable ? SumPartitions(builder, sums) : sums;
}

ValueId RepeatSum(ProgramBuilder& builder, ValueId sum, Shape shape, RowScope scope) {
  return scope == RowScope::kTable
             ? RepeatScalar(builder, sum, shape)
             : builder.AddRows({{.source = sum, .count = shape.row_count, .stride = 0}});
}

ValueId SumNeighborPartitions(ProgramBuilder& builder, ValueId value, ValueId is_transparent, int direction) {
  const size_t partition_count = builder.GetShape(value).partition_count;
  const RowOperations rows(builder, {1, partition_count});
  ValueId sums = builder.AddExchange(value, 1);
  // Holds in the partitions whose sum includes the partition `distance` away.
  ValueId reaches = builder.AddExchange(is_transparent, 1);
  for (int64_t distance = 1; static_cast<size_t>(distance) < partition_count; distance *= 2) {
    sums =
        AddVectors(builder, {sums, builder.AddMask(reaches, ShiftRows(builder, sums, direction * distance))});
    reaches = rows.GetBit({.terms = {reaches, ShiftRows(builder, reaches, direction * distance)}});
  }
  return builder.AddExchange(ShiftRows(builder, sums, direction), partition_count);
}

}  // namespace tercet
