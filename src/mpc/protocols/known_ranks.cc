#include "mpc/protocols/known_ranks.h"

#include "common/error.h"
#include "mpc/hybrid_index.h"

namespace tercet {

Shares RankKnownRowsKernel::Compute(ProtocolContext& /*context*/, const Operation& /*operation*/,
                                    Operands /*operands*/) const {
  FailCheck("no party knows the key of a RankKnownRows");
}

Shares RankKnownRowsKernel::ComputeCleartext(ProtocolContext& /*context*/, const Operation& operation,
                                             Operands operands) const {
  RingVector keys = TransposeToRows(operands[0].GetShares<BitPlanes>().first);
  const ClearIndex index = ComputeClearIndex({{{keys.row_count, keys.bit_width, std::move(keys.words)}}});
  RingVector ranks = RingVector::MakeZeros(operation.shape.row_count, operation.bit_width);
  for (size_t position = 0, rank = 0; position < ranks.row_count; ++position) {
    *ranks.GetRow(index.sort.limbs[position]) = rank;
    rank += index.is_group_end.limbs[position];
  }
  return BooleanShares{TransposeToPlanes(ranks, operation.bit_width), {}};
}

}  // namespace tercet
