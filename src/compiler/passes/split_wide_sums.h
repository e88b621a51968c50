// Splits a sum whose partial sums at an owner may exceed 38 digits, so that pre-aggregation cannot fail a
// query whose joins remove that group (I9). Shares are as wide as the recombined sum needs.
//
//   SUM(x)  ->  SUM(x // 2^62) * 2^62 + SUM(x % 2^62)
#pragma once

#include "compiler/passes/pass_context.h"

namespace tercet {

PlanPtr SplitWideSums(const PlanPtr& plan, PassContext& context);

}  // namespace tercet
