// SQL functions and casts of DATE and TIMESTAMP values.
#pragma once

#include <optional>
#include <vector>

#include "secure/value_operations.h"

namespace tercet {

// Casts between the two types, + and - with integers, dates and constant INTERVALs, date parts, date_trunc
// and date_diff; else std::nullopt. As in DuckDB, an infinite value stays infinite and has NULL parts.
std::optional<SecretValue> ApplyDateFunction(const RowOperations& rows, const Expression& call,
                                             const std::vector<SecretValue>& arguments);

}  // namespace tercet
