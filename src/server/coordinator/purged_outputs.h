// Deletes the answers and output shares of purged batches.
#pragma once

#include "server/coordinator/context.h"

namespace tercet {

// Returns the number of purged batches. Does nothing if that is `previous_count`, the result of an earlier
// call.
size_t RemovePurgedOutputs(const CoordinatorContext& context, size_t previous_count);

}  // namespace tercet
