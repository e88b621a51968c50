// A reproducible sum of DOUBLE values over a window frame, in time that does not grow with the frame.
#pragma once

#include <string>

namespace tercet {

// `value` is the SQL of the argument, which is NULL in the rows that do not count, and `frame` the OVER
// clause. `is_sorted` is a BOOLEAN that is constant in each partition: where it holds, the values are added
// in ascending order.
std::string PrintReproducibleWindowSum(const std::string& value, const std::string& frame,
                                       const std::string& is_sorted);

}  // namespace tercet
