// The allow-list of statements on answer tables that DuckDB may evaluate as they are written, because no
// correction of docs/sql.md applies to them.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "common/duckdb.h"
#include "plan/public_database.h"

namespace tercet::postgres {

// `database` has the definitions of the answer tables. False if `sql` is not one valid SELECT.
bool CanEvaluateDirectly(PublicDatabase& database, const std::string& sql);
// Whether `sql` has a join or an ORDER BY, whose direct evaluation can reorder a table's rows, and no RANGE
// or GROUPS offset, whose auxiliary joins can take quadratic time.
bool PrefersAuxiliaryJoins(PublicDatabase& database, const std::string& sql);
// The statement that evaluates `sql`, whose serialization is `syntax_tree`, in `connection`. It fails if a
// regular expression returns part of a character.
std::string PrepareDirectEvaluation(DuckDbConnection& connection, const std::string& sql,
                                    nlohmann::json syntax_tree);

}  // namespace tercet::postgres
