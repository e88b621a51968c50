// Chooses the statistics that owners bound for an approved query (docs/size_disclosure.md).
//
// For each relation that the optimized plan shares: its rows, the distinct values of the keys by which secret
// operators join or group it, and its rows per key of a many-to-many join. A relation that reads a public
// table or depends on ties also gets the statistics of its private inputs, from which the analyzer derives
// its own. A relation whose filter can select one entity gets only those.
#pragma once

#include <string>
#include <vector>

#include "plan/size_statistic.h"

namespace tercet {

// The catalog of `analyzer` must have no size bounds, so that the result does not depend on what other owners
// have published. Omits counts whose derived bound is at most `floor` at every owner. Empty if the
// query is refused.
std::vector<SizeStatistic> ListSizeStatistics(PlanAnalyzer& analyzer, const std::string& sql,
                                              uint64_t floor = kSizeBoundFloor);

}  // namespace tercet
