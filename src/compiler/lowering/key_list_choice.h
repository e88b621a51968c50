// Chooses, for each relation of an index, between its own keys and the unfiltered keys of its tables.
//
// A relation's own keys depend on its filters, so nobody else may see them (I3), and their index is
// oblivious. Unfiltered keys are more numerous, but they can have a hybrid index, and all queries share their
// sort.
#pragma once

#include <vector>

#include "plan/decisions.h"
#include "secure/inputs/keyed_relation.h"

namespace tercet {

// Returns `relations` with the key lists that send the fewest bytes (journal/approved_sizes.md).
std::vector<KeyedRelation> ChooseKeyLists(PlanAnalyzer& analyzer, const std::vector<KeyedRelation>& relations,
                                          Decisions& decisions);

// Decides whether an oblivious index of `relations` sorts each table's keys instead of their union. Other
// queries of the batch may sort the former anyway.
void ChooseOriginKeyLists(PlanAnalyzer& analyzer, std::vector<KeyedRelation>& relations,
                          Decisions& decisions);

}  // namespace tercet
