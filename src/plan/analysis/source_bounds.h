// Bounds that also hold in the rows that a plan removes.
#pragma once

#include "plan/properties.h"

namespace tercet {

// Bounds of at least `columns`, which are outputs of `plan`, in every row of `plan` and of the operators
// below it. Unlike PlanAnalyzer::GetColumnBounds, they are narrowed by no join and no filter.
BoundsByColumn ComputeSourceBounds(const PlanPtr& plan, const ColumnSet& columns, PlanAnalyzer& analyzer);

}  // namespace tercet
