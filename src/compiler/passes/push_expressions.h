// Moves each maximal subexpression of a secret operator that reads one local subplan into that subplan, where
// its owners evaluate it in cleartext and share only the result.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr PushExpressions(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
