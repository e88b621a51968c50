// Corrects the group keys that the binder of DuckDB 1.5.1 gets wrong.
#pragma once

#include <string_view>

#include "compiler/import/bound_json.h"

namespace tercet::importer {

// In `plan`, the bound plan of `sql`: removes the keys that HAVING adds to GROUP BY ALL, and makes two
// spellings of one key the same key in every grouping set. Throws UserError where the intended keys are
// unknown.
void CorrectGroupKeys(Json& plan, std::string_view sql);

}  // namespace tercet::importer
