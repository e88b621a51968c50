// Adapts the timeouts of the log's transfers to the links. A fixed one would fail the same transfer for ever
// on a slow link, and none would let a lost response stall the log.
#pragma once

#include "log/protocol.h"

namespace tercet {

// As `call`, but a call that may carry entries gets at least four times the duration of the previous one of
// its type and organization, whether that succeeded or not. The result is thread-safe if `call` is.
LogCall AdaptTransferTimeouts(LogCall call);

}  // namespace tercet
