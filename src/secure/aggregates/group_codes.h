// The encoding of the grouping columns of an aggregate with few possible groups.
#pragma once

#include "mpc/circuits/lookup_circuit.h"
#include "secure/secure_context.h"

namespace tercet {

struct GroupCodes {
  ValueId planes = 0;
  // For each group of ListDenseGroups, in order: its value of `planes`, and 1 plus its index.
  std::vector<LookupEntry> numbers;
};

// `bounds` has the domain of each of `columns`.
GroupCodes EncodeGroups(const RowOperations& rows, const Block& block, const std::vector<ColumnId>& columns,
                        const BoundsByColumn& bounds);

}  // namespace tercet
