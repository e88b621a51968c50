#include "mpc/protocols/tile_selection.h"

#include "mpc/program_builder.h"
#include "mpc/vectors/multiversion.h"

namespace tercet {
namespace {

// One word of a plane is one tile.
static_assert(kTileRowCount == 64);

TERCET_MULTIVERSION void AddMaskedTile(uint64_t* __restrict sums, const uint64_t* first_masks,
                                       const uint64_t* second_masks, size_t count, uint64_t first,
                                       uint64_t second) {
  for (size_t i = 0; i < count; ++i)
    sums[i] ^= (first_masks[i] & (first ^ second)) ^ (second_masks[i] & first);
}

}  // namespace

Shares SelectTilesKernel::Compute(ProtocolContext& /*context*/, const Operation& /*operation*/,
                                  Operands operands) const {
  const BooleanShares& selectors = operands[0].GetShares<BitPlanes>();
  const BooleanShares& value = operands[1].GetShares<BitPlanes>();
  const size_t tile_count = value.first.GetPlaneWordCount();
  const size_t selection_count = selectors.first.row_count / tile_count;
  BitPlanes sums = BitPlanes::MakeZeros(selection_count * kTileRowCount, value.first.bit_width);
  std::vector<uint64_t> first_masks(selection_count);
  std::vector<uint64_t> second_masks(selection_count);
  for (size_t tile = 0; tile < tile_count; ++tile) {
    for (size_t i = 0; i < selection_count; ++i) {
      first_masks[i] = -GetBit(selectors.first.GetPlane(0), tile * selection_count + i);
      second_masks[i] = -GetBit(selectors.second.GetPlane(0), tile * selection_count + i);
    }
    for (size_t plane = 0; plane < sums.bit_width; ++plane) {
      AddMaskedTile(sums.GetPlane(plane), first_masks.data(), second_masks.data(), selection_count,
                    value.first.GetPlane(plane)[tile], value.second.GetPlane(plane)[tile]);
    }
  }
  return BooleanShares{std::move(sums), {}};
}

}  // namespace tercet
