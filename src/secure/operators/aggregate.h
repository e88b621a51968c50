// GROUP BY on a secret table. Opens nothing; the output has one row per possible group (I2).
#pragma once

#include "secure/key_index.h"

namespace tercet {

// Evaluates the Aggregate `node` on `input`. Blocks that differ in a constant grouping column are
// aggregated apart. The other columns are grouped by the key index if they are its key, by indicators if
// they have few possible values, and by a sort otherwise. Throws UserError for an unsupported function.
SecretTable AggregateTable(SecureContext& context, const PlanPtr& node, const SecretTable& input);

}  // namespace tercet
