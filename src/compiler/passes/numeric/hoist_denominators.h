// Divides once per group instead of once per row, where the denominator of an extreme is constant in each
// group, as the total behind a share is:
//
//   max(x / d)  ->  max(x) / d
//
// x and d are exact numbers. Infinities and NaNs for d = 0 are preserved. Groups must have many rows. A sum
// is not rewritten, since it would lose the roundings of its terms.
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr HoistDenominators(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
