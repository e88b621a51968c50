// What each identifier of a query or an expression names, as far as its neighbouring tokens tell.
#pragma once

#include <span>
#include <vector>

#include "server/sql/sql_tokens.h"

namespace tercet {

enum class NameRole {
  kOther,          // no identifier; or an alias, a type, a name after a qualifier, or the like
  kValue,          // an unqualified column, a macro's parameter, or a keyword
  kQualifier,      // of a column
  kFunction,       // unqualified
  kTable,          // unqualified
  kTableFunction,  // unqualified
  kSchema,         // of a table
  kCommonTable,    // where a WITH clause defines it
};

// The clauses in which a constant or a name can stand for an output, or name one.
enum class TermClause { kNone, kSelect, kGroup, kOrder };  // kOrder includes DISTINCT ON

struct TokenRole {
  NameRole role = NameRole::kOther;
  TermClause started_term = TermClause::kNone;  // apart from parentheses, the token starts a term of it
};

// Whether `tokens` start with `name :=` or `name =>`, and a value follows.
bool IsArgumentName(std::span<const SqlToken> tokens);

// Parallel to `tokens`, which need not be valid SQL. Takes linear time.
std::vector<TokenRole> ClassifyNames(std::span<const SqlToken> tokens);

}  // namespace tercet
