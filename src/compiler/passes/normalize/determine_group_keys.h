// A group can hold keys that are equal and yet differ, such as 0.0 and -0.0. Where the query tells them
// apart, this makes the output key a function of the group's rows, which all copies and rewrites keep (I9):
//
//   Aggregate(x)  ->  Project(if(p, abs(x), x)) over Aggregate(x; p = bool_or(NOT signbit(x)))
//
// Of INTERVALs and lists, the one with the greatest text is chosen.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr DetermineGroupKeys(const PlanPtr& plan, PassContext& context);

// The distinct subexpressions of `expression` that have the form if(p, abs(x), x).
std::vector<ExpressionPtr> ListSignChoices(const ExpressionPtr& expression);

}  // namespace tercet
