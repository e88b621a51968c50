// The local step of ProgramBuilder::AddTileSelection.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// A sum of ANDs of replicated shares. The result is not masked: Reshare masks it before it is sent.
class SelectTilesKernel final : public LocalKernel {
 public:
  using Parameters = operation::SelectTiles;

  ResultSharing GetResultSharing() const override { return ResultSharing::kThreeParty; }

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

}  // namespace tercet
