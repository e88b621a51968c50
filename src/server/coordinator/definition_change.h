// Changes this organization's views and macros in the log.
#pragma once

#include "server/coordinator/context.h"

namespace tercet {

// Applies all statements of `request`, or none. Repeating its ID has no effect. Thread-safe. Throws
// UserError, or EnvironmentError if a retry may succeed.
void ChangeDefinitions(const CoordinatorContext& context, const DefinitionChangeRequest& request);

}  // namespace tercet
