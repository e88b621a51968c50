// The units of dates, timestamps and intervals, by DuckDB's names.
#pragma once

#include <optional>
#include <string>

#include "common/sql_type.h"

namespace tercet {

struct Interval {
  BigInt months;
  BigInt microseconds;
};

// `text` is DuckDB's format, such as "1 year -2 months 3 days -04:05:06.7".
Interval ParseInterval(const std::string& text);

// The canonical name of a date part, from a function's name or a constant specifier: lower case, and without
// a final "s".
std::string NormalizePart(std::string part);

// The microseconds of the canonical `part`. std::nullopt if its length varies, as that of a month does.
std::optional<int64_t> FindUnitLength(const std::string& part);

}  // namespace tercet
