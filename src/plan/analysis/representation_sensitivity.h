// Finds the values for which it matters which of several equal ones is chosen (plan/signed_zero.h).
#pragma once

#include "plan/properties.h"

namespace tercet {

// The columns of all nodes of `root` that reach an expression which tells equal values apart.
ColumnSet FindRepresentationSensitiveColumns(const PlanPtr& root);

// True if the rows of one group of the Aggregate `node` can have equal values of key `index` that differ.
bool CanMergeRepresentations(PlanAnalyzer& analyzer, const PlanPtr& node, size_t index);

}  // namespace tercet
