// Tells whether the size of a relation can be that of one customer, account or other entity that the query's
// author chose. The verdict reads no private rows: a bound that is withheld for some data would disclose that
// data.
#pragma once

#include "plan/properties.h"
#include "plan/size_statistic.h"

namespace tercet {

// Whether a condition or a key expression of `statistic` selects by
//   - any test of a many-valued identifier or string, other than a join with a private table, a NULL test, a
//     short prefix or a small remainder;
//   - a few values of a many-valued column other than a DATE, which may be an undeclared identifier; or
//   - a few values of any many-valued column of a table with one row per entity, if the relation has a join.
// A public table of which the relation keeps few rows, or excludes all but a few values, counts as constants.
// A join with any other one is a test of its key unless it is that key's only such join, equates unchanged
// values, and no condition on the joined rows reads another of its columns. The joins of all of `query_root`
// count together, so the join order does not decide whether a part of a selection is measured.
bool CanSelectEntity(const SizeStatistic& statistic, const PlanPtr& query_root, PlanAnalyzer& analyzer);

}  // namespace tercet
