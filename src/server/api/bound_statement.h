// A PostgreSQL client's statement, with literals in place of its parameters.
#pragma once

#include <string>
#include <vector>

namespace tercet {

// Owners may have approved one of the other texts instead of `sql`. An empty one does not apply.
struct BoundStatement {
  std::string sql;
  std::string uncast_sql;                  // without the casts to the parameters' declared types
  std::vector<std::string> untyped_texts;  // with strings for the parameters whose types were only inferred
};

}  // namespace tercet
