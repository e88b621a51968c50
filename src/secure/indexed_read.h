// Reads few rows of a Boolean value at secret indexes. The other rows do not move, and nothing is opened.
//
// Each index costs 3 bits per tile of the value, and 3 words per row of one tile.
#pragma once

#include <bit>

#include "mpc/program_builder.h"

namespace tercet {

// The planes of a row's index in its tile.
inline constexpr size_t kTileIndexWidth = std::countr_zero(kTileRowCount);

// Unsigned planes: the index of each row in its partition. Public.
ValueId NumberRowsInPlanes(ProgramBuilder& builder, Shape shape, size_t bit_width);

// Row j of the result is row indexes[j] * n + j of `value`, or zero, where the unsigned `indexes` have n
// rows. Costs 3 words per index, and 3 bits for each of its possible values.
ValueId SelectSlice(ProgramBuilder& builder, ValueId value, ValueId indexes);
// Tile j of the result is the tile of `value` whose index is row j of the unsigned `indexes`. Rows beyond the
// end of `value` are zero.
ValueId ReadTiles(ProgramBuilder& builder, ValueId value, ValueId indexes);
// The same for single rows. `indexes` has more than kTileIndexWidth planes.
ValueId ReadRows(ProgramBuilder& builder, ValueId value, ValueId indexes);

}  // namespace tercet
