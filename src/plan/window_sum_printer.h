// Reproducible floating-point calls over a window frame. DuckDB evaluates a call with ORDER BY anew for each
// frame, which takes quadratic time if the frames grow with the partition. These forms use
// common/reproducible_aggregates.h.
#pragma once

#include <string>

#include "plan/plan.h"

namespace tercet {

// SQL that refers to the columns of one window.
struct FrameSql {
  std::string frame;      // the call's OVER clause
  std::string is_sorted;  // constant in each partition: it has few rows, which are added in ascending order
};

// `value` is the SQL of the argument, which is NULL in the rows that do not count. `function` is kSum or
// kProduct.
std::string PrintReproducibleWindowSum(const std::string& value, const FrameSql& window,
                                       Function function = Function::kSum);

// Whether PrintReproducibleWindowMoment supports `function`.
bool HasSecondOrderMoments(Function function);

// `values` are all NULL in the rows that do not count. `origins` are those of one row of every frame that has
// a value; the sums are taken around them, so that they do not cancel. The result is valid where DuckDB's own
// is a finite number.
std::string PrintReproducibleWindowMoment(Function function, const std::vector<std::string>& values,
                                          const std::vector<std::string>& origins, const FrameSql& window);

// `function` is kSkewness or kKurtosis.
std::string PrintReproducibleWindowShape(Function function, const std::string& value, const FrameSql& window);

}  // namespace tercet
