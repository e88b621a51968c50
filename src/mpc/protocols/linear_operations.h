// The operations that apply to each component or addend of their operands separately, and so work on every
// form of Sharing.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// Constant, Linear, ScaleRows, RowSum, PrefixSum and Rows, which differ only in their function of a
// component.
template <typename LinearParameters>
class LinearKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = LinearParameters;

  ResultSharing GetResultSharing() const override { return ResultSharing::kOfOperands; }
  bool IsRecomputable(const Operation& /*operation*/) const override { return true; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override {
    return Compute(context, operation, operands);
  }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
