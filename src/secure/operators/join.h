// Joins of secret tables. The output's size depends on the inputs' sizes alone (I2).
#pragma once

#include <array>

#include "secure/joins/join_method.h"

namespace tercet {

// Evaluates the Join `node` on `inputs` by the cheapest method and probe side. Throws UserError if every
// method exceeds its limits.
SecretTable JoinTables(SecureContext& context, const PlanPtr& node, std::array<SecretTable, 2> inputs,
                       const JoinOptions& options);

}  // namespace tercet
