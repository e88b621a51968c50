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

// The padded rows of CompactKeys's result, or std::nullopt if it does not apply to `table`.
std::optional<uint64_t> CountCompactedKeyRows(const SecretTable& table, uint64_t key_bound);

// Compacts several blocks in one space of an index alike, so that they stay aligned and keep their constant
// columns. If more than `key_bound` keys have a valid row, it may record a partition overflow.
SecretTable CompactKeys(SecureContext& context, const SecretTable& table, uint64_t key_bound);

}  // namespace tercet
