// Function::kWelfordCoMoment on shares: Welford's updates (Technometrics 4(3), 1962), with DuckDB's
// roundings.
#pragma once

#include "secure/expressions/double_term.h"

namespace tercet {

// `values` has y and x of each row in turn. Those after the first `row_count` rows may be NULL. The result is
// arbitrary for a `row_count` of 0 or beyond `values`.
DoubleTerm ComputeWelfordCoMoment(const RowOperations& rows, const SecretValue& row_count,
                                  std::vector<DoubleTerm> values);

}  // namespace tercet
