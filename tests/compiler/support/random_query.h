// Generates SQL over the "clinics" data set of tests/sql.
#pragma once

#include <cstdint>
#include <string>

namespace tercet {

// A deterministic query that raises no error: an aggregate over up to three tables, derived tables or unions,
// with inner and outer joins, filters and subqueries.
std::string GenerateRandomQuery(uint64_t seed);

}  // namespace tercet
