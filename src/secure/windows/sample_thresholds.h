// Finds the keys at given ranks in a secret sample of each group, and locates every row among these keys.
//
// Sorting the sample opens what AddSort and AddPlacement open; nothing else is opened.
// Each row then costs about 6 bits per key bit for each of the log2(boundaries + 1) steps of a binary search,
// or half as much in the first step if the groups are public.
#pragma once

#include <vector>

#include "secure/secure_context.h"
#include "secure/windows/rank_brackets.h"
#include "secure/windows/row_groups.h"

namespace tercet {

// Rows of one shape, each in one of a few groups.
struct GroupedKeys {
  Condition is_valid;
  RowGroups groups;
  ValueId key = 0;  // unsigned planes that order the rows
};

struct Zones {
  ValueId zone = 0;
  // The row's key equals the one boundary, or with RankBrackets::counts_distinct_keys the last one of its
  // zone.
  Condition equals_threshold;
  // In every partition. Row boundary * group_count + group holds a key, then a plane that is 1 if it exists.
  ValueId thresholds = 0;
};

// The zone of each valid row: the number of boundaries at or before its key, in unsigned planes. Overlapping
// brackets are first shortened until they are adjacent. A row is therefore in a bracket if an odd number of
// boundaries follows it, and a group's zones ascend with its keys.
Zones ComputeZones(const SecureContext& context, GroupedKeys rows, const RankBrackets& brackets);

// Each row gets the row of `table`, ordered like Zones::thresholds, for the last boundary of its `zone`, or
// for the first boundary in zone 0.
ValueId LookUpByZone(ProgramBuilder& builder, const RowGroups& groups, ValueId table, ValueId zone);

}  // namespace tercet
