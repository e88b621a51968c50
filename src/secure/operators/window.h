// Window functions on a secret table: one oblivious sort, then prefix sums and scans. Opens only what
// AddSort and AddPlacement open.
#pragma once

#include "secure/key_index.h"

namespace tercet {

// Evaluates the Window `node` on `input`. Throws UserError for an unsupported function or frame.
SecretTable EvaluateWindow(SecureContext& context, const PlanPtr& node, const SecretTable& input);

}  // namespace tercet
