// Reorders joins so that every join that owners can evaluate alone lies below every secret one:
//
//   (loans JOIN register) JOIN public_rates  ->  (loans JOIN public_rates) JOIN register
//
// Inner joins commute with each other, and with a left, semi, anti or mark join on that join's left side.
// Among the secret joins, those on a unique key come first and cross products last. This extends the
// push-down of the MPC frontier in Conclave (Volgushev et al., EuroSys 2019).
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr ReorderJoins(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
