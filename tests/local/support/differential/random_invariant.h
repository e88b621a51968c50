// Generates queries that have one answer although a part of them has several valid results: floating-point
// aggregates and ties, read by operators that must agree on them. Others guard an overflow, or compute long
// strings. Independent draws over a random schema almost never give these shapes.
#pragma once

#include <string>

#include "tests/local/support/differential/random_data_set.h"

namespace tercet {

// The tables `t`, `u` and the public `lookup`, with random rows, owners and declarations.
RandomDataSet GenerateInvariantDataSet(RandomSource& random);

std::string GenerateInvariantSelect(RandomSource& random);

}  // namespace tercet
