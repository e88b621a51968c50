// DuckDB's binder encodes the descending order of a quantile in the sign of its fraction, so the fraction 0
// loses that order, and gives the least value instead of the greatest.
#pragma once

#include "compiler/import/bound_json.h"

namespace tercet::importer {

// Throws UserError if `plan` has a quantile 0 that `syntax_tree` may order descending.
void CheckDescendingQuantiles(const Json& plan, const Json& syntax_tree);

}  // namespace tercet::importer
