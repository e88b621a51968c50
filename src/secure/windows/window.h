// Window functions on a secret table: one oblivious sort, then prefix sums and scans. Opens only what
// AddSort and AddPlacement open.
#pragma once

#include "secure/operators/secondary_key.h"

namespace tercet {

// Evaluates the Window `node` on `input`. `consumer` is `node` or a Filter on it; the result may lack rows
// that the filter removes, so that a limit on a rank is applied in each partition first. Throws UserError for
// an unsupported function.
// The numbers of a `numbered_key` replace its columns among the partitions.
SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const PlanPtr& consumer, const std::optional<SecondaryKey>& numbered_key);

}  // namespace tercet
