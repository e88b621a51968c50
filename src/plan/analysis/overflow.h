// Decides from value bounds whether DuckDB's arithmetic can overflow.
#pragma once

#include "plan/properties.h"

namespace tercet {

// True unless `columns`, which covers each column of `expression`, proves that every integer and DECIMAL
// operation  stays within its type. Operations under TRY do not count.
bool CanOverflow(const ExpressionPtr& expression, const BoundsByColumn& columns, PublicDatabase& database);

}  // namespace tercet
