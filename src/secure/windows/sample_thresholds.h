// Finds the keys at given ranks in a secret sample of each group, and locates every row among these keys.
//
// Sorting the sample opens what AddSort and AddPlacement open; nothing else is opened.
// Each row then costs about 6 bits per key bit for each of the log2(boundaries + 1) steps of a binary search,
// or half as much if there is one group and one boundary.
#pragma once

#include <vector>

#include "secure/secure_context.h"
#include "secure/windows/rank_brackets.h"

namespace tercet {

// Rows of one shape, each in one of a few groups.
struct GroupedKeys {
  Condition is_valid;
  ValueId group_flags = 0;  // one plane per group, of which exactly one is 1 in a valid row
  ValueId key = 0;          // unsigned planes that order the rows
};

struct Zones {
  ValueId zone = 0;
  Condition equals_threshold;  // only if there is one boundary
};

// The zone of each valid row: the number of boundaries at or before its key, in unsigned planes. Overlapping
// brackets are first shortened until they are adjacent. A row is therefore in a bracket if an odd number of
// boundaries follows it, and a group's zones ascend with its keys.
Zones ComputeZones(const SecureContext& context, GroupedKeys rows, const RankBrackets& brackets);

// Each row gets row g of the Boolean `table`, which has one partition, if its plane g of `flags` is 1.
ValueId LookUpByFlags(const SecureContext& context, ValueId table, ValueId flags);

}  // namespace tercet
