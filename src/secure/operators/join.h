// Joins of secret tables. The output's size depends on the inputs' sizes alone (I2).
#pragma once

#include <array>

#include "secure/operators/secondary_key.h"

namespace tercet {

struct JoinOptions {
  std::optional<SecondaryKey> secondary_key;
  // The input of an inner join whose rows a later operator needs where they are.
  std::optional<size_t> preferred_probe_side;
};

// Evaluates the Join `node` on `inputs`. Throws UserError if only a nested loop can evaluate it and that
// loop is too large.
SecretTable JoinTables(SecureContext& context, const PlanPtr& node, const std::array<SecretTable, 2>& inputs,
                       const JoinOptions& options);

}  // namespace tercet
