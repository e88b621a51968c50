// Evaluates any DuckDB expression whose inputs have few possible values, as a public table.
#pragma once

#include <map>
#include <optional>

#include "secure/value_operations.h"

namespace tercet {

// A value, and where computing it raises an error. In those rows `value` is arbitrary.
struct FallibleValue {
  SecretValue value;
  Condition fails = kFalseCondition;
};

// DuckDB evaluates `expression` on every combination of the values that its columns can have, and a lookup
// circuit selects the result. Over constants only, this is constant folding. A column without a domain
// qualifies only if `enumerates_ranges` and its range is small. Returns std::nullopt if there are too many
// combinations, or if the result's type has no encoding.
std::optional<FallibleValue> LookUpExpression(const RowOperations& rows, PublicDatabase& database,
                                              const ExpressionPtr& expression,
                                              const std::map<ColumnId, SecretValue>& columns,
                                              bool enumerates_ranges);

}  // namespace tercet
