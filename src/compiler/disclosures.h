// What an owner approves about a query (I7). It follows from the SQL and the policy alone: an approval stands
// across snapshots, with which the plan may change.
#pragma once

#include <string>
#include <vector>

#include "catalog/federation.h"
#include "plan/plan.h"

namespace tercet {

// The tables that `query` reads, and the public tables that give their columns' domains. Sorted.
std::vector<std::string> ListInputTables(const Federation& federation, const Query& query);

// Who may learn what under any plan of `query`, one sentence each.
std::vector<std::string> ListDisclosures(const Federation& federation, const Query& query,
                                         const std::string& recipient);

}  // namespace tercet
