// A chain of projections that each read a column twice doubles an expression in every step of inlining.
#pragma once

#include <vector>

#include "plan/plan_rewriting.h"

namespace tercet {

// True if substituting `definitions` adds few nodes to each of `expressions`, beyond one copy of a
// definition. Code that substitutes through any number of projections must stop where this fails.
bool CanSubstitute(const std::vector<ExpressionPtr>& expressions, const Substitution& definitions);

}  // namespace tercet
