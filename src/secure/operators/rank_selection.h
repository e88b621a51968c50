// Reduces the input of a window to the rows that its consumer reads, without sorting the other rows.
//
// A secret sample supplies thresholds for each SQL partition (Floyd and Rivest, CACM 18(3), 1975). Each task
// compares its rows with them and compacts those in the brackets to a public capacity. Only what the sorts
// and compactions open is opened. A bracket that misses its rank or exceeds the capacity, which has
// probability below 2^-48, is a secret error of ErrorClass::kPartitionOverflow and never a wrong answer.
//
// Both functions take the Window `node` and its input. They return std::nullopt if the window has many or
// unknown SQL partitions, if the rows are not spread by a hash, or if a sort would be cheaper.
#pragma once

#include <optional>

#include "secure/key_index.h"

namespace tercet {

// Partitioned rows that include the first `row_limit` rows of each SQL partition, and are a prefix of it.
std::optional<Block> SelectFirstRows(SecureContext& context, const PlanPtr& node, const SecretTable& input,
                                     uint64_t row_limit);

// The output of the window, in one partition, without most rows that Window::quantile_fractions lets it omit.
std::optional<Block> SelectQuantileRows(SecureContext& context, const PlanPtr& node,
                                        const SecretTable& input);

}  // namespace tercet
