// Adds nonnegative integers in two planes, as min(sum, 2) (journal/saturating_counts.md). Opens nothing.
//
// An addition costs two AND gates in one round. In return each row is shared and permuted in 2 bits, and not
// in the ring of the total.
#pragma once

#include "secure/value_operations.h"

namespace tercet {

// min(value, 2) where `condition` holds and the nonnegative `value` is not NULL, and else 0. Never NULL or a
// constant.
SecretValue SaturateSummand(const RowOperations& rows, const SecretValue& value, const Condition& condition);

// min(left + right, 2), for operands of at most 2. A NULL operand counts as 0.
SecretValue AddSaturated(const RowOperations& rows, const SecretValue& left, const SecretValue& right);

}  // namespace tercet
