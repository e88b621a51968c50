// Generates queries whose answer changes if a rewrite drops a cast or a rounding, or if a plan drops an
// order.
#pragma once

#include <string>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

// The tables `loans` and `accounts` of two banks, and the `register` of a third organization. Their declared
// keys keep the plans small, whatever the row bounds are.
RandomDataSet GenerateRewriteDataSet(RandomSource& random);

// A query with DOUBLE sums or moments across a join. All bits of its answer are defined.
std::string GenerateTermSelect(RandomSource& random);
// A query whose rows have one valid order, although only a subquery has an ORDER BY, or whose calls must
// select the same row.
std::string GenerateOrderSelect(RandomSource& random);

}  // namespace tercet
