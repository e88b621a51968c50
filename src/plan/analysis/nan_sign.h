// Finds the outputs whose NaN DuckDB prints as -nan. Rewrites need not preserve the sign in those.
#pragma once

#include "plan/plan.h"

namespace tercet {

// The DOUBLE columns of the imported plan `root` in which every NaN is negative. On x86-64, an invalid
// operation such as 0 / 0 gives a negative NaN, and arithmetic keeps the sign of a NaN operand.
ColumnSet FindNegativeNanColumns(const PlanPtr& root);
// False if that holds for `expression` over the rows of `input`.
bool CanBePositiveNan(const ExpressionPtr& expression, const PlanPtr& input);

}  // namespace tercet
