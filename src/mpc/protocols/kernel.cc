#include "mpc/protocols/kernel.h"

namespace tercet {

uint64_t Kernel::EstimateTemporaryBytes(const OperationInstance& instance,
                                        const ProtocolCost& /*cost*/) const {
  return GetComponentBytes(instance.GetOperation());
}

Protocol<Shares> LocalKernel::Evaluate(ProtocolContext& context, const Operation& operation,
                                       Operands operands) const {
  co_return Compute(context, operation, operands);
}

uint64_t GetPlaneBytes(size_t row_count, size_t plane_count) {
  return (row_count + 63) / 64 * 8 * plane_count;
}

uint64_t GetComponentBytes(const Operation& operation) {
  const size_t row_count = operation.shape.row_count;
  if (operation.kind == ShareKind::kPermutation) return row_count * sizeof(uint32_t);
  if (operation.kind == ShareKind::kBoolean) return GetPlaneBytes(row_count, operation.bit_width);
  return row_count * ((operation.bit_width + 63) / 64) * 8;
}

}  // namespace tercet
