// Decimal text of secret numbers.
#pragma once

#include "mpc/circuits/circuit_builder.h"
#include "secure/value_operations.h"

namespace tercet {

// Appends the `digit_count` decimal digits of `number` as ASCII bytes, the least significant first.
void AppendDigits(CircuitBuilder& builder, const Word& number, size_t digit_count,
                  std::vector<Word>& characters);

// The integer or DECIMAL `value` as DuckDB casts it to VARCHAR, but without its sign.
SecretValue FormatMagnitude(const RowOperations& rows, const SecretValue& value);

}  // namespace tercet
