// Which operations in the argument of a DOUBLE sum or a moment are exact (docs/sql.md, "Floating point"). The
// importer marks them with Expression::is_unrounded, so that arithmetic which a later step inlines from a
// subquery keeps its roundings.
#pragma once

#include "plan/plan.h"

namespace tercet {

// True if `call` is defined on the exact values of its DOUBLE arguments.
bool HasExactTerms(const AggregateCall& call);

// Marks the +, -, * and divisions by a constant at the top of each such argument, also within CASE and
// COALESCE. Marks the cast of an exact number that is a whole argument of a moment.
void MarkUnroundedArithmetic(AggregateCall& call);

// True if argument `index` is a possible result of `expression`, a CASE or COALESCE.
bool IsSelectedResult(const ExpressionPtr& expression, size_t index);

}  // namespace tercet
