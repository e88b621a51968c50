// Secret uniform bits that no party knows.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// Each component is the keystream of the pair that holds it.
class RandomBitsKernel final : public LocalKernel {
 public:
  using Parameters = operation::RandomBits;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
