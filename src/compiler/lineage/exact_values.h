// Tells the functions that only re-encode a value, as `id::VARCHAR` and `amount * 2` do, from those that
// merge many values. It errs towards the latter, since it only serves to refuse a plain listing.
#pragma once

#include "plan/expression.h"

namespace tercet {

// Whether `call` still tells nearly all values of its argument `index` apart.
bool KeepsValuesApart(const ExpressionPtr& call, size_t index);

}  // namespace tercet
