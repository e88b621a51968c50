// Rewrites a secret window aggregate over whole partitions, of which there are few, as a join with an
// aggregate of the same input node. The totals then cost dot products and a broadcast instead of a sort of
// all rows.
//
// The result shares the input node, so only passes that accept a DAG may follow.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr JoinPartitionTotals(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
