// Keys as byte strings, and their partitions.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result_batch.h"

namespace tercet {

// Appends one value of a key. Keys of equal types have equal bytes exactly if SQL puts them in one group.
// Their bytes compare as their values do, with NULL first.
void AppendKeyValue(std::string& key, const ResultColumn& column, size_t row);

// All owners must agree on this function, so a change needs a new protocol version.
size_t GetKeyPartition(std::string_view key, uint64_t hash_seed, size_t partition_count);

}  // namespace tercet
