// Finds the groups and calls of an Aggregate that its other outputs determine, such as a condition on a
// group, so that they are computed per group instead of per row (journal/shared_scans.md).
#pragma once

#include "plan/plan_rewriting.h"

namespace tercet {

struct ReducedAggregate {
  PlanPtr aggregate;
  Substitution definitions;  // of the outputs that `aggregate` lacks, over those that it has
};

ReducedAggregate ReduceAggregate(const PlanPtr& aggregate);

}  // namespace tercet
