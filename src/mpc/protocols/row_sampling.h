// A systematic sample of each partition. Its rows are public, so it is local and reveals nothing.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

class SampleRowsKernel final : public LocalKernel {
 public:
  using Parameters = operation::SampleRows;

  ResultSharing GetResultSharing() const override { return ResultSharing::kReplicated; }
  bool IsRecomputable(const Operation& /*operation*/) const override { return true; }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
