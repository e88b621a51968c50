// Maps each operation to its kernel.
#pragma once

#include <span>
#include <vector>

#include "mpc/protocols/kernel.h"

namespace tercet {

const Kernel& GetKernel(const Operation& operation);
// Null if the kernel of `operation` has none.
const CleartextForm* FindCleartextForm(const Operation& operation);

// Runs the kernel of `operation`, or its cleartext form if one party holds the result. `operation` is not an
// input of its task.
Protocol<Shares> EvaluateOperation(ProtocolContext& context, const Operation& operation,
                                   std::vector<Operand> operands);

// The cost of operations[roles.operation] in roles.partition, without input sharing. Ignores roles.shift.
ProtocolCost DeclareOperation(std::span<const Operation> operations, RoleAssignment roles);

}  // namespace tercet
