// Finds the columns that a statement reads in DuckDB's bound plan, so no snapshot affects the result.
#pragma once

#include "catalog/federation.h"
#include "compiler/import/bound_json.h"
#include "plan/plan_rewriting.h"

namespace tercet::importer {

// Each table of `federation` that `plan` scans, with the columns that can affect the answer. Those include
// the columns of its disclosure rules, and exclude one that a subquery selects and nothing uses.
ScannedColumns ListReadColumns(const Json& plan, const Federation& federation);

// The aggregate calls in `plan` that cannot affect the answer. A call with a copy that can, as in a repeated
// subquery, is not among them.
std::set<const Json*> ListUnreadCalls(const Json& plan, const Federation& federation);

// An operator and the index of one of its outputs.
using OperatorOutput = std::pair<const Json*, size_t>;

// The outputs of `operators`, which are in `plan`, that can affect the answer. A CTE reference or aggregate
// call in `unordered_readers` does not count, if only projections and filters separate it from the operator.
std::set<OperatorOutput> ListReadOutputs(const Json& plan, const Federation& federation,
                                         const std::set<const Json*>& operators,
                                         const std::set<const Json*>& unordered_readers);

}  // namespace tercet::importer
