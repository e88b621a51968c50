// Reorders joins so that every join that owners can evaluate alone lies below every secret one:
//
//   (loans JOIN register) JOIN public_rates  ->  (loans JOIN public_rates) JOIN register
//
// Inner joins commute with each other, and with a left, semi, anti or mark join on that join's left side.
// This extends the push-down of the MPC frontier in Conclave (Volgushev et al., EuroSys 2019).
//
// The secret joins are ordered greedily by their row bounds, and the plan search tries the other connected
// joins at each step. Ties are broken by table and column names, so the order of the FROM clause has no
// effect.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr ReorderJoins(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
