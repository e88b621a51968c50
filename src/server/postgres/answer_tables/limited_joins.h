// A LIMIT above a join selects the first rows in the order of the leftmost input, which DuckDB finds by
// sorting all pairs. Those rows come from a prefix of that input, whose length a bisection finds.
#pragma once

#include "common/duckdb.h"
#include "server/postgres/answer_tables/answer_catalog.h"

namespace tercet::postgres {

// `plan`, in which each such LIMIT above a join of many rows reads a table that this creates in `connection`.
// Throws DuckDbError, also for a row that `plan` would not evaluate.
PlanPtr MaterializeLimitedJoins(const PlanPtr& plan, DuckDbConnection& connection, AnswerCatalog& catalog);

}  // namespace tercet::postgres
