// Enforces the tables' disclosure rules by a rewrite (docs/disclosure_rules.md). The last aggregate over a
// table with a rule keeps only the groups that pass it:
//
//   Aggregate(g; sum(x))   =>   SemiJoin on g
//     input                       Aggregate(g; sum(x)) of input
//                                 Filter(enough contributors, and none too large)
//                                   Aggregate(g) of Aggregate(g, contributor; sum(x)) of input
//
// All copies of `input` are the same subplan, so they have the same rows (I9).
// These are ordinary operators, so they run on shares, and nobody sees a removed group.
#pragma once

#include "catalog/federation.h"
#include "plan/plan.h"
#include "plan/public_database.h"

namespace tercet {

// Returns `plan` itself if no rule applies. Throws UserError if a rule cannot cover the query.
PlanPtr ApplyDisclosureRules(const PlanPtr& plan, const Federation& federation, PublicDatabase& database);

// Throws UserError if `input`, the input of an aggregate with several grouping sets, reads a table with a
// rule.
void CheckGroupingSets(const PlanPtr& input, const Federation& federation);

}  // namespace tercet
