// The protocols by which a computing party shares a value that it holds in cleartext. Each sends one word
// per row, masked by a stream that the receiver does not know, so nothing is revealed. Indicators cost only a
// BitSharing.
#pragma once

#include "mpc/protocols/kernel.h"

namespace tercet {

// Evaluates a Reshare to replicated shares, or a Placement, whose operand has Sharing::Form::kOneParty. The
// result is shared like an input of that party.
Protocol<Shares> ShareFromOneParty(ProtocolContext& context, const Operation& operation, Operand operand);
ProtocolCost DeclareShareFromOneParty(const OperationInstance& instance);

}  // namespace tercet
