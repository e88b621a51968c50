// Orders the rows that tie in a window by the other columns that the query reads, the owner column
// last:
//
//   Window(ORDER BY a; ROW_NUMBER()) over (a, b)  ->  Window(ORDER BY a, b; ROW_NUMBER())
//
// Rows that still tie are interchangeable. The result is then a function of the rows' values, and tells
// nothing about their internal order, which follows their owners (I5, I9). Calls that are equal in peers are
// unchanged. Owners can also evaluate their windows twice with one result, which a key index requires.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr BreakWindowTies(const PlanPtr& plan, PassContext& context);

// The same for `node` alone, which may also be a limit. Any other node is returned unchanged.
// In `sensitive_columns`, the order also tells equal values apart, such as 0.0 and -0.0.
PlanPtr BreakNodeTies(const PlanPtr& node, const ColumnSet& sensitive_columns, PassContext& context);

// True if `node` is a limit or a window whose result depends on the order of tied rows, which can have equal
// values that differ in one of `sensitive_columns`.
bool CanTieOnEqualValues(const PlanPtr& node, const ColumnSet& sensitive_columns, PassContext& context);

}  // namespace tercet
