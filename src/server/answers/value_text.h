// Values as text, without the cost of loading them into DuckDB (journal/answer_delivery.md).
#pragma once

#include <cstdint>
#include <string>

#include "common/sql_type.h"

namespace tercet {

// Equals DuckDB's cast to VARCHAR. `value` is not NULL.
std::string FormatValue(const SqlValue& value, const SqlType& type);

}  // namespace tercet
