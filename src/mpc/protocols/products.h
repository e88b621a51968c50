// Products of secret values. Both protocols leave three-party shares, which are not masked: Reshare masks
// them before they are sent.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// A sum of any number of products of replicated values (Araki et al., CCS 2016).
class ProductsKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::Products;

  ResultSharing GetResultSharing() const override { return ResultSharing::kThreeParty; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

// The product of a Boolean bit and an arithmetic value. Reveals nothing. Two words per row of the operands,
// one round.
class BitProductKernel final : public Kernel {
 public:
  using Parameters = operation::BitProduct;

  ResultSharing GetResultSharing() const override { return ResultSharing::kThreeParty; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
};

}  // namespace tercet
