// How much a factor or a divisor can narrow the buckets of a value. `floor(amount * rate / 1000)` gives each
// amount away if the recipient publishes a rate of 1,000.
#pragma once

#include <limits>
#include <map>

#include "plan/plan.h"

namespace tercet::lineage {

// Bounds on the magnitude of a number other than zero. A value that neither the query's author nor the
// recipient can choose counts as 1.
struct Factor {
  double minimum = 0;
  double maximum = std::numeric_limits<double>::infinity();
  bool may_be_negative = true;
  // The hidden columns with many values that it is a product of, less those that it is divided by.
  int measure_count = 0;
  double measure_size = 1;  // what those columns are assumed to multiply another value by
  bool is_summary = false;  // depends on an aggregate
};

// The bounds of the non-NULL `values`.
Factor BoundValues(const std::vector<SqlValue>& values, const SqlType& type);
// The bounds of the unscaled values `range` of the exact `type`.
Factor BoundRange(const Range& range, const SqlType& type);
Factor UniteFactors(const Factor& left, const Factor& right);

// Works on a tree in which each column is defined once. An undefined column has no bounds.
class FactorTracer {
 public:
  void DefineColumn(ColumnId column, const Factor& factor) { columns_[column] = factor; }
  // Defines the outputs of `plan`, which is no scan, after those of its inputs.
  void DefineColumns(const PlanPtr& plan);
  Factor TraceValue(const ExpressionPtr& expression);

 private:
  Factor TraceFunction(const ExpressionPtr& call);
  Factor TraceCall(const AggregateCall& call);

  std::map<ColumnId, Factor> columns_;
  std::map<ExpressionPtr, Factor> expressions_;  // expressions share their arguments
};

}  // namespace tercet::lineage
