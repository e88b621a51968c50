// Withholds an answer in which a value rests on a single row or customer of other owners (docs/security.md).
//
//   Aggregate(g; sum(x))   =>   Filter(CASE WHEN a = b OR c = d THEN error() ELSE true END)
//     input                       Aggregate(g; sum(x), a, b: min and max(customer), c, d: those FILTER (x <>
//     0))
//                                   input
//
// Each hidden table must be read once, by an aggregate that is on the allow-lists of summed_rows.h,
// plain_forms.h and cells.h. Any operator may follow, since it reads only values that could be released.
// Every other query is *detail*. journal/guard_allow_list.md argues why that suffices.
//
// Reveals: to the recipient, whether the answer is withheld, as ErrorClass::kWithheld.
// Costs: per cell, a minimum and a maximum of each entity column, or else a count.
#pragma once

#include <optional>
#include <string>

#include "plan/plan.h"
#include "plan/properties.h"

namespace tercet {

struct GuardedQuery {
  std::optional<Query> query;  // has the original answer, or none; std::nullopt for detail
  std::string detail;          // as in QueryPlan
};

// `query` is an imported query, and `unruled_root` its plan before ApplyDisclosureRules. A group that a
// minimum count or a disclosure rule removes withholds nothing. `was_accepted` is as in
// CompileOptions::earlier_queries.
GuardedQuery GuardAggregates(const Query& query, const PlanPtr& unruled_root, const std::string& recipient,
                             PlanAnalyzer& analyzer, bool was_accepted = false);

}  // namespace tercet
