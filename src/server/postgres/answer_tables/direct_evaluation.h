// The allow-list of statements on answer tables that DuckDB may evaluate as they are written, because no
// correction of docs/sql.md applies to them.
#pragma once

#include <string>

#include "plan/public_database.h"

namespace tercet::postgres {

// `database` has the definitions of the answer tables. False if `sql` is not one valid SELECT.
bool CanEvaluateDirectly(PublicDatabase& database, const std::string& sql);

}  // namespace tercet::postgres
