// Reproducible floating-point calls over a window frame. DuckDB evaluates a call with ORDER BY anew for each
// frame, which takes quadratic time if the frames grow with the partition. These forms add exact integers.
#pragma once

#include <string>

#include "plan/plan.h"

namespace tercet {

// SQL that refers to the columns of one window.
struct FrameSql {
  std::string frame;      // the call's OVER clause
  std::string is_sorted;  // constant in each partition: it has few rows, which are added in ascending order
};

// `value` is the SQL of the argument, which is NULL in the rows that do not count.
std::string PrintReproducibleWindowSum(const std::string& value, const FrameSql& window);

// Whether PrintReproducibleWindowMoment supports `function`.
bool HasSecondOrderMoments(Function function);

// `values` are all NULL in the rows that do not count. `origins` are those of one row of every frame that has
// a value; the sums are taken around them, so that they do not cancel. The result is valid where DuckDB's own
// is a finite number.
std::string PrintReproducibleWindowMoment(Function function, const std::vector<std::string>& values,
                                          const std::vector<std::string>& origins, const FrameSql& window);

}  // namespace tercet
