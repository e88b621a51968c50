#include "mpc/protocols/row_sampling.h"

#include <fmt/format.h>

#include <cstring>

#include "common/crypto.h"

namespace tercet {

Shares SampleRowsKernel::Compute(ProtocolContext& context, const Operation& operation,
                                 Operands operands) const {
  const auto [interval, seed] = std::get<Parameters>(operation.parameters);
  uint64_t start = 0;
  std::memcpy(&start, ComputeSha256(fmt::format("row sample {} {}", seed, context.GetPartition())).data(),
              sizeof(start));
  std::vector<uint32_t> indexes(operation.shape.row_count);
  for (size_t row = 0; row < indexes.size(); ++row) indexes[row] = start % interval + row * interval;
  const BooleanShares& value = operands[0].GetShares<BitPlanes>();
  return BooleanShares{GatherRows(value.first, indexes), GatherRows(value.second, indexes)};
}

}  // namespace tercet
