#include "secure/indexed_read.h"

#include <bit>

#include "common/error.h"
#include "mpc/circuits/integer_circuits.h"
#include "mpc/circuits/lookup_circuit.h"
#include "secure/expressions/row_circuit.h"
#include "secure/vectors.h"

namespace tercet {
namespace {

// Row v * n + j tells whether row j of the n rows of `planes` is v, for each v below `value_count`.
ValueId DecodeToRows(ProgramBuilder& builder, ValueId planes, size_t value_count) {
  const auto [partition_count, row_count] = builder.GetShape(planes);
  const size_t count = value_count * row_count;
  const ValueId values =
      NumberRowsInPlanes(builder, {partition_count, value_count}, builder.GetBitWidth(planes));
  const ValueId repeated_values = builder.AddRows({{.source = values, .count = count, .repeat = row_count}});
  const RowOperations rows(builder, {partition_count, count});
  return rows.GetBit(rows.TestEqualBits(
      repeated_values, builder.AddRows({{.source = planes, .count = count, .period = row_count}})));
}

}  // namespace

// A constant with one value per row would make the program grow with the rows.
ValueId NumberRowsInPlanes(ProgramBuilder& builder, Shape shape, size_t bit_width) {
  const ValueId bits = builder.AddConstant(ShareKind::kBoolean, {shape.partition_count, 2}, {0, 1}, 1);

  std::vector<ValueId> planes(bit_width);
  for (size_t plane = 0; plane < bit_width; ++plane)
    planes[plane] = builder.AddRows(
        {{.source = bits, .count = shape.row_count, .repeat = size_t{1} << plane, .period = 2}});
  return RowOperations(builder, shape).ConcatenateBits(planes);
}

ValueId SelectSlice(ProgramBuilder& builder, ValueId value, ValueId indexes) {
  const Shape shape = builder.GetShape(indexes);
  const size_t slice_count = size_t{1} << builder.GetBitWidth(indexes);
  const ValueId padded = PadRows(builder, value, slice_count * shape.row_count);
  std::vector<CircuitOperand> operands = {{indexes}};
  for (size_t slice = 0; slice < slice_count; ++slice)
    operands.push_back({SliceRows(builder, padded, slice * shape.row_count, shape.row_count)});
  return ApplyCircuit({builder, shape}, "select slice", operands, [](CircuitBuilder& circuit, auto words) {
    return SelectOneHot(circuit, DecodeWord(circuit, words[0]), words.subspan(1));
  });
}

ValueId ReadTiles(ProgramBuilder& builder, ValueId value, ValueId indexes) {
  const size_t tile_count =
      RoundUpToMultiple(builder.GetShape(value).row_count, kTileRowCount) / kTileRowCount;
  const RowOperations rows(builder, builder.GetShape(indexes));
  const size_t index_count = rows.GetShape().row_count;
  const size_t bit_width = builder.GetBitWidth(indexes);
  Check((tile_count - 1) >> bit_width == 0, "the indexes have too few planes for all tiles");
  const size_t low_width = std::min<size_t>(bit_width, std::bit_width(tile_count)) / 2;
  const size_t low_count = size_t{1} << low_width;
  const ValueId high_matches = DecodeToRows(
      builder, rows.SliceBits(indexes, low_width, bit_width - low_width), (tile_count - 1) / low_count + 1);
  std::vector<RowSegment> segments;
  for (size_t tile = 0; tile < tile_count; tile += low_count) {
    segments.push_back({.source = high_matches,
                        .count = std::min(low_count, tile_count - tile) * index_count,
                        .start = tile / low_count * index_count,
                        .period = index_count});
  }
  ValueId selectors = builder.AddRows(segments);
  if (low_width > 0) {
    const ValueId low_matches = DecodeToRows(builder, rows.SliceBits(indexes, 0, low_width), low_count);
    selectors = builder.AddMask(
        selectors,
        builder.AddRows(
            {{.source = low_matches, .count = tile_count * index_count, .period = low_count * index_count}}));
  }
  return builder.AddTileSelection(selectors, PadRows(builder, value, tile_count * kTileRowCount));
}

ValueId ReadRows(ProgramBuilder& builder, ValueId value, ValueId indexes) {
  const RowOperations rows(builder, builder.GetShape(indexes));
  const ValueId tiles =
      ReadTiles(builder, value,
                rows.SliceBits(indexes, kTileIndexWidth, builder.GetBitWidth(indexes) - kTileIndexWidth));
  return SelectSlice(builder, TransposeRows(builder, tiles, kTileRowCount),
                     rows.SliceBits(indexes, 0, kTileIndexWidth));
}

}  // namespace tercet
