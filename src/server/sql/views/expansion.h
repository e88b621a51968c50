// Makes a query self-contained: each view that it uses becomes a CTE, and each macro call the macro's body.
//
// Approvals, the log and the compiler see only the result (I7). Its tokens depend only on the tokens of the
// query and of the definitions that it uses, so its ID outlasts other changes. A release that expands a query
// differently would end its approvals.
#pragma once

#include <set>
#include <string>

#include "catalog/federation.h"
#include "server/sql/views/definition.h"

namespace tercet {

struct Expansion {
  std::string sql;
  std::set<std::string> used_names;  // also indirectly
  std::set<std::string> view_names;  // a subset
};

// Returns `sql` unchanged if it uses no definition. Throws UserError for a cycle, an invalid call, a name
// that the expansion would bind to something else, a result above the limit on a query's size, or one with
// another meaning than DuckDB's own macros have. Uses a child process, and may throw EnvironmentError.
Expansion ExpandDefinitions(const std::string& sql, const Definitions& definitions);

// Expansion::used_names, without the check of the meaning.
std::set<std::string> ListUsedDefinitions(const std::string& sql, const Definitions& definitions);

// Throws UserError if one of `view_names` is that of a table, which a later policy can have added.
void CheckViewNames(const Federation& federation, const std::set<std::string>& view_names);

}  // namespace tercet
