#include "mpc/protocols/task_boundary.h"

namespace tercet {

Shares StoreKernel::Compute(ProtocolContext& /*context*/, const Operation& operation,
                            Operands operands) const {
  return *operands[std::get<Parameters>(operation.parameters).position].shares;
}

}  // namespace tercet
