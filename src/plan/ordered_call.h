// Aggregate calls whose result depends on an order: first(value), mode(value), list(value), whose result is
// its text, and string_agg(value, separator).
//
// Each sort key is two more arguments of the call: the key, and a constant that encodes its direction. Code
// that maps or compares the expressions of a plan therefore needs no case for them.
#pragma once

#include "plan/plan.h"

namespace tercet {

AggregateCall AttachOrder(AggregateCall call, const std::vector<SortKey>& order);

// Removes the sort keys from the arguments of `call`, and returns them. Empty for any other function.
std::vector<SortKey> DetachOrder(AggregateCall& call);

}  // namespace tercet
