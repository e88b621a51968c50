// Replaces a secret aggregate whose groups contain a unique key of its input, so that each group has one row,
// by a projection.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr RemoveUniqueAggregates(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
