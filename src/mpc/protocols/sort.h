// Oblivious sort: shuffle, then sort with opened comparisons (Hamada et al., ICISC 2012).
//
// The row index is appended to each key before the shuffle, which makes the keys distinct and the sort
// stable. Every party lacks one factor of the shuffle, so the opened results describe a uniformly random
// order whatever the keys are (I4). The opened order is merged into the shuffle's last factor.
//
// Cost: four words per row for the shuffle, then about 1.2 log2(row_count) comparisons per row in as many
// passes; a pass takes the comparator's rounds plus one. With a small limit, two to three comparisons per
// row. SortPlan chooses the comparator, and whether keys are encoded for it.
#pragma once

#include "mpc/protocols/context.h"

namespace tercet {

// `sort` is an operation::Sort, and `key` its replicated operand.
Protocol<PermutationShares> SortByKey(ProtocolContext& context, const BooleanShares& key,
                                      const Operation& sort);
// An estimate: the number of comparisons depends on the shuffle.
ProtocolCost DeclareSortByKey(Turn turn, size_t key_width, const Operation& sort);

}  // namespace tercet
