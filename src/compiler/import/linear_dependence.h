// Finds linear dependences among expressions, by evaluating them at fixed pseudo-random points. Arithmetic,
// logarithms, logic and CASE keep their meaning. Roundings and `abs` return their operand, NULL is 0, and any
// other function is unrelated to all others.
#pragma once

#include <vector>

#include "plan/plan_rewriting.h"

namespace tercet {

class LinearSpan {
 public:
  // The span of `values` and the constant 1. `definitions` must outlive it.
  LinearSpan(std::vector<ExpressionPtr> values, const Substitution& definitions);

  // Whether `value` is a linear combination of them.
  bool ContainsValue(const ExpressionPtr& value) const;
  // Whether a combination of them vanishes only where a sum or difference of all `columns` does.
  bool CancelsWithColumns(const std::vector<ColumnId>& columns) const;

 private:
  const std::vector<ExpressionPtr> values_;
  const Substitution& definitions_;
  const size_t rank_;
};

}  // namespace tercet
