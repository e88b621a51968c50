// The allow-list of the totals that a feedback report may release without `--allow-few-owners`.
//
// A total, and the difference of two sums, must have kMinContributingOwners owners whose subtotals are not
// zero. The query's own conjuncts must imply this. No value range counts, since the next delivery may widen
// it.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "plan/properties.h"

namespace tercet {

// With two, a total minus the recipient's own value is the other owner's value.
inline constexpr uint64_t kMinContributingOwners = 3;

// Lower bounds of count columns in the rows that reach the answer.
using MinimumCounts = std::map<ColumnId, uint64_t>;

// How the operators above an Aggregate or Window use its calls.
struct TotalUses {
  MinimumCounts minimum_counts;
  ColumnSet live_columns;
  ColumnSet released_columns;  // live other than through a lower bound
  bool was_accepted = false;   // as in CompileOptions::earlier_queries: a total may add and subtract columns
};

// Why a total of `plan`, an Aggregate or Window over a local input, can show one other owner's value, and the
// fix. std::nullopt if it is on the allow-list.
std::optional<std::string> FindFewOwnersCause(PlanAnalyzer& analyzer, const PlanPtr& plan,
                                              const TotalUses& uses);

}  // namespace tercet
