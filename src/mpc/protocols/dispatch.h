// Maps each operation to its protocol and to that protocol's declared cost.
#pragma once

#include <span>
#include <vector>

#include "mpc/protocols/local_operations.h"

namespace tercet {

// `operation` is not an Input, Exchange or Broadcast: those are inputs of a task.
Protocol<Shares> EvaluateOperation(ProtocolContext& context, const Operation& operation,
                                   std::vector<Operand> operands);

// The cost of operations[turn.operation] in one partition, without input sharing.
ProtocolCost DeclareOperation(std::span<const Operation> operations, Turn turn);

}  // namespace tercet
