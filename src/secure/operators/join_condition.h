// The equalities in a join's condition.
#pragma once

#include <array>
#include <vector>

#include "plan/plan.h"

namespace tercet {

// A conjunct that equates an expression over the left input with one over the right input.
struct JoinEquality {
  ExpressionPtr conjunct;
  std::array<ExpressionPtr, 2> sides;  // parallel to the join's inputs
  bool matches_nulls = false;
};

std::vector<JoinEquality> FindJoinEqualities(const PlanPtr& join);

}  // namespace tercet
