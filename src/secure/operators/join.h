// Joins of secret tables. The output's size depends on the inputs' sizes alone (I2).
#pragma once

#include <array>

#include "secure/key_index.h"

namespace tercet {

// Evaluates the Join `node` on `inputs`. Throws UserError if only a nested loop can evaluate it and that
// loop is too large.
SecretTable JoinTables(SecureContext& context, const PlanPtr& node, const std::array<SecretTable, 2>& inputs);

}  // namespace tercet
