// Decides from value bounds whether DuckDB's arithmetic can overflow.
#pragma once

#include "plan/properties.h"

namespace tercet {

// A HUGEINT holds the sum of 2^41 values of this width.
inline constexpr size_t kMaxSummandBitWidth = 86;

// True if DuckDB can raise an error in `expression`: CanFail holds, or an operation can overflow. Operations
// under TRY do not count. The columns have any values of their types, the bounds `columns`, or those of any
// row in or below `input` (source_bounds.h). A rewrite may evaluate `expression` on rows that a guard, a
// filter or a join removes only if this is false.
bool CanRaiseError(const ExpressionPtr& expression);
bool CanRaiseError(const ExpressionPtr& expression, const BoundsByColumn& columns, PublicDatabase& database);
bool CanRaiseError(const ExpressionPtr& expression, const PlanPtr& input, PlanAnalyzer& analyzer);

// NULL where `expression` raises an error. Cleartext only.
ExpressionPtr SuppressErrors(const ExpressionPtr& expression);
// TRUE where `expression` raises an error, and otherwise FALSE. Cleartext only.
ExpressionPtr TestForError(const ExpressionPtr& expression);
// TRUE where `conjunct` holds or raises an error. Cleartext only.
ExpressionPtr SelectFailingRows(const ExpressionPtr& conjunct);

// True if an exact_add or exact_multiply in `expression` can exceed its type on the rows of `input`. Only
// rewrites create these, so their overflow is no error of the query (I9), and they must stay on shares.
bool HasWideArithmetic(const ExpressionPtr& expression, const PlanPtr& input, PlanAnalyzer& analyzer);

}  // namespace tercet
