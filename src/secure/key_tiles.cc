#include "secure/key_tiles.h"

#include "secure/vectors.h"

namespace tercet {
namespace {

TilePermutations RouteKnownTiles(ProgramBuilder& builder, const KeyIndex& index,
                                 const std::vector<size_t>& parts, const TileLayout& layout) {
  const ValueId groups = index.GetGrouping().NumberGroups(0);
  std::vector<RowSegment> segments;
  segments.reserve(parts.size());
  for (const size_t part : parts)
    segments.push_back({groups, index.GetShape(part).row_count, index.GetFirstRow(part)});
  const ValueId destinations = builder.AddKnownTileRouting(builder.AddRows(segments), layout);
  const auto build_permutation = [&](size_t start, size_t row_count) {
    return builder.AddPlacement(
        builder.AddArithmetic(SliceRows(builder, destinations, start, row_count), false));
  };
  return {build_permutation(0, layout.CountSlots()),
          build_permutation(layout.CountSlots(), layout.CountProductRows())};
}

}  // namespace

KeyTiles::KeyTiles(ProgramBuilder& builder, const KeyIndex& index, const std::vector<size_t>& parts,
                   const TileLayout& layout)
    : builder_(builder),
      layout_(layout),
      permutations_(index.HasTileSupplier() ? index.RequestTilePermutations(parts, layout)
                                            : RouteKnownTiles(builder, index, parts, layout)) {}

ValueId KeyTiles::MoveToSlots(ValueId factor) const {
  return ConvertToArithmetic(
      builder_, builder_.AddPermute(permutations_.slots, PadRows(builder_, factor, layout_.CountSlots())));
}

ValueId KeyTiles::SumProducts(const TileProducts& products) const {
  std::vector<std::pair<BigInt, ValueId>> bands;
  for (const auto& [factors, coefficient] : products) {
    const ValueId first = MoveToSlots(factors.first);
    bands.emplace_back(coefficient, builder_.AddBandProducts(first, MoveToSlots(factors.second),
                                                             layout_.tile_height, layout_.GetBandWidth()));
  }
  const ValueId padded = PadRows(builder_, builder_.AddLinear(bands), layout_.CountProductRows());
  return SumRuns(builder_, builder_.AddPermute(permutations_.products, padded), layout_.ListPairCapacities());
}

}  // namespace tercet
