// Date functions that have no circuit of their own, as expressions over those that have.
#pragma once

#include "plan/expression.h"

namespace tercet {

// An equivalent of `call`, whose arguments are columns and constants. Null if there is none.
ExpressionPtr ExpandDateFunction(const ExpressionPtr& call);

// An equivalent of `call` without its INTERVAL arguments, which cannot be shared: a part or a comparison of
// the difference of two timestamps, a part of age(), or the addition of a variable number of units. Null if
// there is none.
ExpressionPtr ExpandIntervalFunction(const ExpressionPtr& call);

}  // namespace tercet
