// Copies rows at a constant stride without a vector of indexes, and bit planes a word at a time.
#pragma once

#include "mpc/vectors/bit_planes.h"

namespace tercet {

// `count` rows; the i-th is row start + i / repeat * stride of the source.
struct StridedRows {
  size_t count = 0;
  size_t start = 0;
  int64_t stride = 1;
  size_t repeat = 1;
};

// Whether CopyStridedRows accepts `rows`: a reversal, every second row, or each row twice. Scans consist of
// these.
bool HasStridedKernel(const StridedRows& rows);

// Copies `rows` of `source`, which is at least as wide as `target`, to the rows from `target_row` on.
void CopyStridedRows(RingVector& target, size_t target_row, const RingVector& source,
                     const StridedRows& rows);
void CopyStridedRows(BitPlanes& target, size_t target_row, const BitPlanes& source, const StridedRows& rows);

}  // namespace tercet
