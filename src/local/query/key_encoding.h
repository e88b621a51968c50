// Keys as byte strings.
#pragma once

#include <string>

#include "common/result_batch.h"

namespace tercet {

// Appends one value of a key. Keys of equal types have equal bytes exactly if SQL puts them in one group.
// Their bytes compare as their values do, with NULL first.
void AppendKeyValue(std::string& key, const ResultColumn& column, size_t row);

}  // namespace tercet
