// Tells the compiler's passes which expressions have a form on shares.
#pragma once

#include <map>

#include "plan/expression.h"
#include "plan/public_database.h"
#include "plan/value_bounds.h"

namespace tercet {

// False if EvaluateExpression refuses `expression` on secret columns with `column_bounds`, which covers each
// column that it reads. Builds the circuits in a temporary program, so there is no second list of functions.
bool CanEvaluateOnShares(PublicDatabase& database, const ExpressionPtr& expression,
                         const std::map<ColumnId, ValueBounds>& column_bounds);

}  // namespace tercet
