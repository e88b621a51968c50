// The small federation that the tests of src/local use.
#pragma once

#include <string>

#include "catalog/federation.h"

namespace tercet {

// Organizations a, b and c compute. `declarations` holds the [tables.T] sections of the federation file.
Federation MakeFederation(const std::string& schema_sql, const std::string& declarations);

}  // namespace tercet
