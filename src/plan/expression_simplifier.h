// Algebraic simplification of expressions. Results are equal under SQL's three-valued logic.
#pragma once

#include "plan/expression.h"

namespace tercet {

// Folds logic, comparisons, CASE, COALESCE and lossless casts of constants, propagates NULL constants,
// flattens AND and OR, factors common conjuncts out of OR, and moves NOT and IS NOT NULL inwards. Does not
// call DuckDB.
ExpressionPtr SimplifyExpression(const ExpressionPtr& expression);
// The same for the outermost operation only; the arguments are simplified already.
ExpressionPtr SimplifyOperation(const ExpressionPtr& expression);
// For the condition of a filter, a join or a CASE, to which NULL and FALSE are alike.
ExpressionPtr SimplifyCondition(const ExpressionPtr& condition);

// `expression`, simplified, where all of `columns` are NULL.
ExpressionPtr SubstituteNulls(const ExpressionPtr& expression, const ColumnSet& columns);
// True if `predicate` cannot be TRUE where all of `columns` are NULL.
bool RejectsNulls(const ExpressionPtr& predicate, const ColumnSet& columns);

}  // namespace tercet
