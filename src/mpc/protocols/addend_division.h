// The local step of a division by a constant: each holder of a two-party sharing divides its own addend.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// The result is not masked: Reshare masks it before it is sent. The other addend of a cleartext is zero.
class DivideAddendsKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::DivideAddends;

  ResultSharing GetResultSharing() const override { return ResultSharing::kOperandPair; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;
  size_t GetOperandRingWidth(const Operation& operation) const override {
    return std::get<Parameters>(operation.parameters).ring_width;
  }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
