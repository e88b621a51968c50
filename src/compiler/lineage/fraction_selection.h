// The allow-list of the tests of a DECIMAL with a scale, or a DOUBLE, that cannot select a few of its values.
//
//   x > 100 AND x < 500      thresholds of the column itself that are far apart
//   x / 12 - 50 > 100        one threshold of a monotonic function that cannot fail, and no other test
//   x % 1000 = 0             a remainder by a power of ten
//   x IS NULL      x = other.x
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "plan/expression.h"

namespace tercet {

// How a value depends on the column, by decreasing knowledge. A kMultiple is 0 only around the column's 0.
enum class FractionShape { kIdentity, kMultiple, kMonotonic, kRoundRemainder, kOther };

// The shape of `call`, if only its argument `argument_index` reads the column, and has `shape`.
FractionShape DeriveFractionShape(const ExpressionPtr& call, size_t argument_index, FractionShape shape);

class FractionSelection {
 public:
  // `call` has few results, and its argument `argument_index` has `shape`.
  void AddTest(const ExpressionPtr& call, size_t argument_index, FractionShape shape);
  // `type` is that of the column.
  bool CanSelectFewValues(const SqlType& type) const;

 private:
  std::set<std::pair<double, bool>> thresholds_;    // a constant, and whether it belongs to the lower range
  std::vector<ExpressionPtr> computed_thresholds_;  // comparisons that do not show the column's value
  bool has_other_test_ = false;
};

}  // namespace tercet
