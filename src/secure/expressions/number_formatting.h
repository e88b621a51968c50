// Decimal text of secret numbers.
#pragma once

#include "secure/value_operations.h"

namespace tercet {

// The integer or DECIMAL `value` as DuckDB casts it to VARCHAR, but without its sign.
SecretValue FormatMagnitude(const RowOperations& rows, const SecretValue& value);

}  // namespace tercet
