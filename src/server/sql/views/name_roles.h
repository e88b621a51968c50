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

struct TokenRole {
  NameRole role = NameRole::kOther;
  bool is_in_query = false;  // after a SELECT or FROM whose parentheses are still open
};

// Parallel to `tokens`, which need not be valid SQL. Takes linear time.
std::vector<TokenRole> ClassifyNames(std::span<const SqlToken> tokens);

}  // namespace tercet
