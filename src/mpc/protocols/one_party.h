// Operations on values that one computing party holds in cleartext, and the two protocols by which it shares
// them. Each sends one word per row, masked by a stream that the receiver does not know, so nothing is
// revealed.
#pragma once

#include <span>

#include "mpc/protocols/local_operations.h"

namespace tercet {

// Evaluates an operation whose result has Sharing::Form::kOneParty. Local.
Shares EvaluateAtOneParty(const ProtocolContext& context, const Operation& operation,
                          std::span<const Operand> operands);

// Evaluates a Reshare to replicated shares, or a Placement, whose operand has Sharing::Form::kOneParty. The
// result is shared like an input of that party.
Protocol<Shares> ShareFromOneParty(ProtocolContext& context, const Operation& operation, Operand operand);
ProtocolCost DeclareShareFromOneParty(Turn turn, const Operation& operation, int party);

}  // namespace tercet
