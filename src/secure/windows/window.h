// Window functions on a secret table: one oblivious sort, then prefix sums and scans. Opens only what
// AddSort and AddPlacement open.
#pragma once

#include "secure/key_index.h"

namespace tercet {

// Evaluates the Window `node` on `input`. `consumer` is `node` or a Filter on it; the result may lack rows
// that the filter removes, so that a limit on a rank is applied in each partition first. Throws UserError for
// an unsupported function.
SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                           const PlanPtr& consumer);

}  // namespace tercet
