#include "mpc/protocols/tile_products.h"

#include "common/error.h"
#include "mpc/vectors/tile_routing.h"

namespace tercet {

Shares RouteKnownTilesKernel::Compute(ProtocolContext& /*context*/, const Operation& /*operation*/,
                                      Operands /*operands*/) const {
  FailCheck("no party knows the groups of a RouteKnownTiles");
}

Shares RouteKnownTilesKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                               Operands operands) const {
  const RingVector numbers = TransposeToRows(operands[0].GetShares<BitPlanes>().first);
  std::vector<uint32_t> groups(numbers.row_count);
  for (size_t row = 0; row < groups.size(); ++row)
    groups[row] = *numbers.GetRow(row) & ((uint64_t{1} << numbers.bit_width) - 1);
  const TileRouting routing = RouteTiles(groups, *std::get<Parameters>(operation.parameters).layout);
  RingVector destinations = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  std::ranges::copy(routing.product_destinations,
                    std::ranges::copy(routing.slot_destinations, destinations.words.begin()).out);
  return BooleanShares{TransposeToPlanes(destinations, operation.bit_width), {}};
}

Shares BandProductsKernel::Compute(ProtocolContext& /*context*/, const Operation& operation,
                                   Operands operands) const {
  const size_t tile_height = std::get<Parameters>(operation.parameters).tile_height;
  const ArithmeticShares& left = operands[0].GetShares<RingVector>();
  const ArithmeticShares& right = operands[1].GetShares<RingVector>();
  RingVector products = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  if (operands[0].definition->sharing.IsPairwise() || operands[1].definition->sharing.IsPairwise()) {
    AddBandProducts(products, left.first, right.first, tile_height);
    AddBandProducts(products, left.second, right.second, tile_height);
    return ArithmeticShares{std::move(products), {}};
  }
  RingVector right_sum = TruncateVector(right.first, operation.bit_width);
  AddVector(right_sum, right.second);
  AddBandProducts(products, left.first, right_sum, tile_height);
  AddBandProducts(products, left.second, right.first, tile_height);
  return ArithmeticShares{std::move(products), {}};
}

Shares BandProductsKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                            Operands operands) const {
  RingVector products = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  AddBandProducts(products, operands[0].GetShares<RingVector>().first,
                  operands[1].GetShares<RingVector>().first,
                  std::get<Parameters>(operation.parameters).tile_height);
  return ArithmeticShares{std::move(products), {}};
}

}  // namespace tercet
