#include "mpc/protocols/random_bits.h"

namespace tercet {

Shares RandomBitsKernel::Compute(ProtocolContext& context, const Operation& operation,
                                 Operands /*operands*/) const {
  const PartyShares<RandomStream> streams = context.DrawStreams();
  return BooleanShares{
      GenerateVector<BitPlanes>(streams.first, operation.shape.row_count, operation.bit_width),
      GenerateVector<BitPlanes>(streams.second, operation.shape.row_count, operation.bit_width)};
}

}  // namespace tercet
