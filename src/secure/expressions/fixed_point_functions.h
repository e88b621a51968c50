// The internal function to_fixed_point (plan/expression.h).
#pragma once

#include "secure/value_operations.h"

namespace tercet {

// The DOUBLE `value` times 2^fraction_width, which is an integer of at most `bit_width` bits apart from its
// sign. Its encoding is zero unless `guard` holds and `value` is not NULL: that mask is cheaper before the
// shift than after it.
SecretValue ConvertToFixedPointValue(const RowOperations& rows, const SecretValue& value, int fraction_width,
                                     size_t bit_width, const Condition& guard);

}  // namespace tercet
