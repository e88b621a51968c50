// Turns SQL text into a plan: DuckDB parses and binds, and an allow-list translates the bound plan.
#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "compiler/import/import_options.h"
#include "plan/plan.h"
#include "plan/plan_rewriting.h"
#include "plan/public_database.h"

namespace tercet {

// What follows from a text and the policy alone.
struct BoundQuery {
  ScannedColumns read_columns;  // of every table that the text reads, even if its import folds the scan away
  std::vector<std::string> column_names;
  std::vector<SqlType> column_types;           // as in the answer
  std::shared_ptr<const nlohmann::json> plan;  // DuckDB's
};

// Needs no snapshot, and evaluates no table. `database` must have been created from a catalog of
// `federation`. Throws UserError unless `sql` is one SELECT statement that DuckDB binds; only the import
// tells whether it is supported.
BoundQuery BindQuery(PublicDatabase& database, const Federation& federation, const std::string& sql,
                     const ImportOptions& options = {});

// The plan has no subqueries, CTEs, grouping sets, right joins or constant subexpressions, and its columns
// are not pruned. `database` must have been created from `catalog`. Throws UserError, naming the cause
// and the fix, unless `sql` is one supported SELECT statement (docs/sql.md).
// The plan enforces the tables' disclosure rules. `catalog` needs a snapshot of each table that `sql` reads.
Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const std::string& sql);
Query ImportQuery(PublicDatabase& database, const Catalog& catalog, const BoundQuery& bound);
// The same before ApplyDisclosureRules. It is for analyses, and must not run.
Query ImportUnruledQuery(PublicDatabase& database, const Catalog& catalog, const BoundQuery& bound,
                         const ImportOptions& options = {});

}  // namespace tercet
