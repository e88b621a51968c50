// Decides which unfinished batches run, from the log alone, so that all organizations decide alike.
//
// A batch waits only behind batches whose stall would stall it too: those with the same policy that read no
// other owners' tables than it does. Batches that wait for an absent owner therefore block no batch without
// that owner.
#pragma once

#include <vector>

#include "log/records.h"

namespace tercet {

// A batch waits while this many batches that it waits behind are running.
inline constexpr size_t kMaxRunningBatchCount = 8;

// For each of `batches`, which are in the log's order: zero if it may run, otherwise the number of earlier
// batches. At most `max_total_count` may run. `federation` tells which tables are public.
std::vector<size_t> ListQueuePositions(const std::vector<const BatchRecord*>& batches,
                                       const Federation& federation, size_t max_total_count);

}  // namespace tercet
