// Splits the build side of a many-to-many equi-join into slots, so that each slot is a lookup by the key.
//
// An oblivious sort numbers the rows of each key, and slot i has each key's i-th row. The join's output then
// has kMaxRankedRowCount rows per probe row, where a nested loop has one per build row. Opens what SortWindow
// opens.
#pragma once

#include <vector>

#include "secure/secure_context.h"

namespace tercet {

// The most build rows per key. A probe row whose key has more fails the query with
// ErrorClass::kBoundExceeded.
inline constexpr size_t kMaxRankedRowCount = 32;

// The rows of `blocks`, with an additional column that numbers the valid rows with equal `keys`.
Block RankRowsByKey(SecureContext& context, const std::vector<Block>& blocks,
                    std::vector<ExpressionPtr> keys);

// kMaxRankedRowCount + 1 slots of one block each, in the rows of `ranked`, which is a result of
// RankRowsByKey. The last slot has a row for exactly the keys that exceed the limit.
std::vector<std::vector<Block>> SplitByRank(const SecureContext& context, Block ranked);

}  // namespace tercet
