// GROUP BY on a secret table. Opens nothing; the output has one row per possible group (I2).
#pragma once

#include "secure/key_index.h"
#include "secure/operators/secondary_key.h"

namespace tercet {

// Evaluates the Aggregate `node` on `input`. Blocks that differ in a constant grouping column are
// aggregated apart. The other columns are grouped by the key index if they are its key, by indicators if
// they have few possible values, by the index of `secondary_key`, by their owner's permutations if
// `owner_groupings` has them, and by a sort otherwise. Throws UserError for an unsupported function.
SecretTable AggregateTable(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const OwnerGroupingSource& owner_groupings,
                           const std::optional<SecondaryKey>& secondary_key);

}  // namespace tercet
