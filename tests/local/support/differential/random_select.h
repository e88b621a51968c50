// Generates queries over any generated schema.
#pragma once

#include <string>
#include <vector>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

// A nesting of filters, joins, subqueries, aggregates, set operations, windows and top-k whose answer SQL
// determines.
std::string GenerateSelect(RandomSource& random, const std::vector<RandomTable>& tables);

}  // namespace tercet
