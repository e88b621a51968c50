// Generates queries over any generated schema.
#pragma once

#include <string>
#include <vector>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

// A nesting of filters, joins, subqueries, aggregates, set operations, windows and top-k whose answer SQL
// determines.
std::string GenerateSelect(RandomSource& random, const std::vector<RandomTable>& tables);
// Likewise for large tables of one owner: no operator compares all pairs of two large inputs, and the answer
// is the row count and a checksum. A third of the queries aggregate one table, so that a batch shares scans.
std::string GenerateChecksumSelect(RandomSource& random, const std::vector<RandomTable>& tables);

}  // namespace tercet
