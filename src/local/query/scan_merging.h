// Chooses which aggregations of a batch share a scan (journal/shared_scans.md).
#pragma once

#include <map>
#include <vector>

#include "local/query/shared_scan.h"
#include "local/query/size_estimator.h"

namespace tercet {

// Rewrites the plans of `relations`, which is by index in BatchPlan::relations, to read the returned scans.
// It merges decomposable aggregations of ScanBranch plans and of their unions.
std::vector<SharedScan> MergeScans(std::map<size_t, PlanPtr>& relations, const OwnerData& data,
                                   SizeEstimator& estimator, ColumnAllocator& allocator);

}  // namespace tercet
