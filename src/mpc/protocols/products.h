// Products of secret values. The protocols leave additive shares, which Reshare masks
// before they are sent.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// A sum of any number of products of replicated values (Araki et al., CCS 2016). One factor of a product
// may be split, if its third party has shared the other factor, of which the pair's component is then zero.
// One factor may instead be pairwise: each pair multiplies its sharing by its component of the other factor.
class ProductsKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::Products;

  ResultSharing GetResultSharing() const override { return ResultSharing::kThreeParty; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

// The product of a bit and each plane of a Boolean value. Unlike a circuit, it lets the planner reshare a sum
// of such products once, or to only two parties.
class MaskPlanesKernel final : public LocalKernel, public CleartextForm {
 public:
  using Parameters = operation::MaskPlanes;

  ResultSharing GetResultSharing() const override { return ResultSharing::kThreeParty; }
  Shares ComputeCleartext(ProtocolContext& context, const Operation& operation,
                          Operands operands) const override;

 protected:
  Shares Compute(ProtocolContext& context, const Operation& operation, Operands operands) const override;
};

// The product of a Boolean bit and an arithmetic value. Reveals nothing. One word per row of the operands and
// a BitSharing, one round.
class BitProductKernel final : public Kernel {
 public:
  using Parameters = operation::BitProduct;

  ResultSharing GetResultSharing() const override { return ResultSharing::kAnyPair; }
  ProtocolCost DeclareCost(const OperationInstance& instance) const override;
  Protocol<Shares> Evaluate(ProtocolContext& context, const Operation& operation,
                            Operands operands) const override;
};

}  // namespace tercet
