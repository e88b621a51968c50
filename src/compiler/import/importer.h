// Turns SQL text into a plan: DuckDB parses and binds, and an allow-list translates the bound plan.
#pragma once

#include <string>

#include "catalog/catalog.h"
#include "plan/plan.h"
#include "plan/public_database.h"

namespace tercet {

// The plan has no subqueries, CTEs, grouping sets, right joins or constant subexpressions, and its columns
// are not pruned. `database` must have been created from `catalog`. Throws UserError, naming the cause
// and the fix, unless `sql` is one supported SELECT statement (docs/sql.md).
// The plan enforces the tables' disclosure rules.
Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const std::string& sql);

}  // namespace tercet
