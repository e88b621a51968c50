// The operations that need no communication. Linear ones apply to each component or addend separately, so
// they work on every form of Sharing.
#pragma once

#include <span>

#include "mpc/protocols/context.h"

namespace tercet {

struct Operand {
  const Operation* definition = nullptr;
  const Shares* shares = nullptr;

  template <typename Component>
  const PartyShares<Component>& GetShares() const {
    return std::get<PartyShares<Component>>(*shares);
  }
};

// Evaluates a Constant, Linear, ScaleRows, RowSum, PrefixSum, Rows or Store operation.
Shares EvaluateLinearOperation(const ProtocolContext& context, const Operation& operation,
                               std::span<const Operand> operands);

// This party's addend of a Products operation. It is not masked: Reshare masks it before it is sent.
RingVector EvaluateProducts(const Operation& operation, std::span<const Operand> operands);

}  // namespace tercet
