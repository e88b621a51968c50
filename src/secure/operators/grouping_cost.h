// Chooses between the two methods for an aggregate with few possible groups.
#pragma once

#include <vector>

#include "secure/operators/measure.h"

namespace tercet {

// True if grouping `blocks` by a radix sort of `columns` is estimated to send clearly fewer bytes than one
// indicator per group. The blocks hold each row's contribution to each of `measures`, which are sums or
// counts.
bool IsSortCheaper(const SecureContext& context, const std::vector<Block>& blocks,
                   const std::vector<ColumnId>& columns, const std::vector<Measure>& measures);

}  // namespace tercet
