// Three-valued logic, and the functions that accept arguments of any type.
#pragma once

#include <optional>
#include <vector>

#include "secure/value_operations.h"

namespace tercet {

// Holds where the BOOLEAN `value` is FALSE.
Condition TestFalse(const RowOperations& rows, const SecretValue& value);

// AND, OR, NOT, a comparison, IN, IS [NOT] NULL, NULLIF, GREATEST or LEAST; else std::nullopt.
std::optional<SecretValue> ApplyLogicFunction(const RowOperations& rows, const Expression& call,
                                              const std::vector<SecretValue>& arguments);

}  // namespace tercet
