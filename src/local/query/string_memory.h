// DuckDB evaluates an expression for 2,048 rows at a time, and does not count those strings against its
// memory limit. A task therefore measures the operands of the functions that can build long strings,
// and of those whose time grows with the product of two lengths.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "local/query/size_estimator.h"

namespace tercet {

// DuckDB can reorder the operands of AND and OR. Returns an equivalent plan in which a CASE skips a quadratic
// call where another operand decides the result, also of a COALESCE, or a FILTER excludes the row; `plan`
// itself if it has no such call. Nodes for which `is_stored` is true stay unchanged.
PlanPtr GuardQuadraticCalls(const PlanPtr& plan, const std::function<bool(const PlanPtr&)>& is_stored);

// For one statement.
class StringMeasurements {
 public:
  // `data` must outlive the object.
  explicit StringMeasurements(const OwnerData& data) : data_(data) {}

  // Plans whose one DOUBLE value bounds the bytes that some calls of `node` hold at once. Each may be
  // evaluated if the bytes of the earlier ones are available. Empty if the stored lengths show that all
  // results are short. Call it for the inputs of `node` first, unless their rows are stored.
  std::vector<PlanPtr> ListPlans(const PlanPtr& node);

 private:
  // Appends the calls that can exceed their operands and be long, or that compare long operands, to
  // `long_calls`, inner ones first.
  double BoundLength(const ExpressionPtr& expression, std::vector<ExpressionPtr>& long_calls);
  void BoundOutputs(const PlanPtr& node);

  const OwnerData& data_;
  std::map<ColumnId, double> lengths_;  // upper bounds, in bytes
  std::set<ExpressionPtr> unmeasured_calls_;
  double unmeasured_length_ = 0;  // the sum of their results' bounds
};

}  // namespace tercet
