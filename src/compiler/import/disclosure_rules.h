// Enforces the tables' disclosure rules by a rewrite (docs/disclosure_rules.md). The last aggregate over a
// table with a rule loses each group that breaks it:
//
//   Aggregate(g; sum(x))   =>   AntiJoin on g
//     input                       Aggregate(g; sum(x)) of input
//                                 Filter(too few contributors, or one too large)
//                                   Aggregate(g) of Aggregate(g, contributor; sum(x)) of input
//
// These are ordinary operators, so they run on shares, and nobody sees a removed group.
#pragma once

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

// Returns `plan` itself if no rule applies. Throws UserError if a rule cannot cover the query.
PlanPtr ApplyDisclosureRules(const PlanPtr& plan, const Federation& federation);

}  // namespace tercet
