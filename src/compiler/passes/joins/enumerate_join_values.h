// Turns a secret join without equalities into an equi-join, if the one column that it reads of an input has
// few possible values. The other input's owners test the condition against each of those:
//
//   loans l JOIN (SELECT DISTINCT month_end FROM balances) m ON l.granted <= m.month_end
//   ->  (loans l JOIN (VALUES ...) v ON l.granted <= v.month_end) JOIN m ON v.month_end = m.month_end
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr EnumerateJoinValues(const PlanPtr& plan, PassContext& context);

// The same for a many-to-many Join `plan` that has equalities, and whose inputs will be aggregated. Its other
// conjuncts, except those on owner columns, become one equality on a pivot column:
//
//   a JOIN b ON a.id = b.id AND a.month BETWEEN b.day AND b.day + 90
//   ->  a JOIN (b JOIN (VALUES ...) v ON v.month BETWEEN b.day AND b.day + 90) ON a.id = b.id AND a.month = v.month
//
// The owners of `b` then share one row per key and month. Null if the rewrite does not apply, or if those
// conjuncts read any of `kept_columns` of `b`, whose rows could then not be combined.
PlanPtr EnumerateComparedValues(const PlanPtr& plan, const ColumnSet& kept_columns, PassContext& context);

}  // namespace tercet
