// Short Boolean keys that stand for several columns in equality tests.
#pragma once

#include <vector>

#include "secure/grouping.h"

namespace tercet {

// Planes that are equal exactly in the rows of one `scope` that agree on `columns`, NULLs counting as
// equal. Wide keys become a seeded linear hash, which is free on Boolean shares and has a collision in the
// block with probability below 2^-50.
ValueId BuildEqualityKey(const SecureContext& context, const Block& block,
                         const std::vector<ColumnId>& columns, RowScope scope = RowScope::kPartition);

}  // namespace tercet
