// Summarizes optimized plans for tests of the passes.
#pragma once

#include <set>
#include <string>

namespace tercet {

// Optimizes `sql` on the "clinics" data set, adds a test failure unless the plan gives DuckDB's answer, and
// returns its operators other than Project and ORDER BY. What owners evaluate in cleartext is in square
// brackets:
//
//   Aggregate(InnerJoin([Aggregate(visits)], [Filter(patients)]))
std::string OptimizeToOutline(const std::string& sql, const std::set<std::string>& disabled_passes = {});

}  // namespace tercet
