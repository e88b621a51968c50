// The shortest decimal number that identifies a large secret DOUBLE, by the method of Giulietti, "The
// Schubfach way to render doubles" (2020).
#pragma once

#include "secure/value_operations.h"

namespace tercet {

// The magnitude of a DOUBLE is `significand`, such as 1.25 or 3, times 10^exponent.
struct ScientificNotation {
  SecretValue significand;  // VARCHAR
  SecretValue exponent;     // INTEGER
};

// `value` is not constant. Both results are arbitrary unless its magnitude is finite and at least 2^53.
ScientificNotation FormatLargeDouble(const RowOperations& rows, const SecretValue& value);

}  // namespace tercet
