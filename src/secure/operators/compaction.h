// Removes padding between two secret operators. It opens only what AddPlacement opens.
#pragma once

#include "secure/key_index.h"

namespace tercet {

// The padded rows of CompactTable's result.
uint64_t CountCompactedRows(const SecretTable& table, uint64_t row_bound);

// One block, without an index, with the valid rows of `table`, of which there are at most `row_bound`.
//
// The hash of an index spreads the valid rows evenly, so one compaction of each partition suffices. Any other
// table of P partitions is first compacted and dealt round-robin, after which no partition has more than
// row_bound / P + P valid rows.
Block CompactTable(SecureContext& context, const SecretTable& table, uint64_t row_bound);

}  // namespace tercet
