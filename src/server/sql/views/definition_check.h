// Checks a change of an organization's views and macros against the federation's schema.
#pragma once

#include "catalog/federation.h"
#include "server/isolation/isolated_call.h"
#include "server/sql/views/definition.h"

namespace tercet {

extern const IsolatedFunction kCheckDefinitions;

// Throws UserError if a new name is that of a table or a built-in function, or if the change leaves a
// definition that it affects invalid. A view must bind. A macro has no argument types, so it need only parse.
// Uses a child process, and may throw EnvironmentError.
void CheckDefinitionChange(const Federation& federation, const Definitions& previous,
                           const Definitions& current);

}  // namespace tercet
