// Decides from value bounds whether DuckDB's arithmetic can overflow.
#pragma once

#include "plan/properties.h"

namespace tercet {

enum class OverflowTypes {
  kAll,
  kNarrow,  // of fewer than 18 digits
};

// True unless `columns`, which covers each column of `expression`, proves that every integer and DECIMAL
// operation of one of `types` stays within its type. Operations under TRY do not count.
bool CanOverflow(const ExpressionPtr& expression, const BoundsByColumn& columns, PublicDatabase& database,
                 OverflowTypes types = OverflowTypes::kAll);

}  // namespace tercet
