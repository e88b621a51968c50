// Merges an aggregate into the aggregate below it, if each of its calls continues a decomposable call: a SUM
// of a SUM or a COUNT, a MIN of a MIN. The finer groups are then neither shared nor formed on shares:
//
//   Aggregate(a; SUM(partial))                  ->   Aggregate(a; SUM(x))
//     Aggregate(a, b; SUM(x) AS partial)
//
// An inner group that is no column must remain a group, since its evaluation may raise an error.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr MergeAggregates(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
