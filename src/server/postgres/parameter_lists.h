// Shortens lists of parameters, so that the inference of their types does not take quadratic time.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "server/postgres/types.h"

namespace tercet::postgres {

struct CollapsedStatement {
  std::string sql;
  // For each use of a parameter in `sql`: its parameter's index, and then those of the removed uses that it
  // represents.
  std::vector<std::vector<size_t>> indexes_by_use;
};

// Removes each element of an IN or VALUES list that differs from its predecessor only in the numbers of its
// parameters, which have the same declared types.
CollapsedStatement CollapseParameterLists(std::string_view sql, const std::vector<TypeOid>& declared_types);

}  // namespace tercet::postgres
