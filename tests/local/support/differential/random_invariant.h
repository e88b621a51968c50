// Generates queries that have one answer although a part of them has several valid results: floating-point
// aggregates and ties, read by operators that must agree on them. Others guard an overflow, or compute long
// strings. Independent draws over a random schema almost never give these shapes.
#pragma once

#include <string>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

// The tables `t`, `u` and the public `lookup`, with random rows, owners and declarations.
// With `builds_indexes` there are more keys, and no organization may see them.
RandomDataSet GenerateInvariantDataSet(RandomSource& random, bool builds_indexes);

std::string GenerateInvariantSelect(RandomSource& random);
// A query that matches the owners' rows by an index, and counts those that it matched with another key.
std::string GenerateIndexSelect(RandomSource& random);
// A query without an index, which can share the scan of such a query.
std::string GenerateScanSelect(RandomSource& random);

}  // namespace tercet
