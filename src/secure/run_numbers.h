// Replaces a wide key by a narrow one, at the cost of sorting one row per run of equal keys. It opens only
// what that sort and its placements open.
#pragma once

#include "secure/grouping.h"

namespace tercet {

// Row r of the Boolean run_keys[i] is the key of group r of runs[i], which has no sort. Returns, for each of
// `runs`, planes that are equal exactly in the rows of a partition whose runs have equal keys.
std::vector<ValueId> NumberRunKeys(SecureContext& context, const std::vector<Grouping>& runs,
                                   const std::vector<RowSegment>& run_keys);

}  // namespace tercet
