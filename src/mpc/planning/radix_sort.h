// A sort of short keys without comparisons, built from other operations (Asharov et al., CCS 2022).
//
// For each digit, from the least significant, a prefix sum over the digit's indicator vectors gives every row
// its stable destination. It opens only what AddPlacement opens. A two-bit digit costs about 16 row indexes
// per row and 9 rounds.
#pragma once

#include "mpc/operation.h"

namespace tercet {

// Whether the radix sort is cheaper, in bytes and rounds together, than the operation::Sort `sort`.
bool IsRadixSortCheaper(size_t key_width, Operation sort);

// The position of each row in the stable order by the Boolean `digit`. The cost is linear in its number of
// possible values.
ValueId AddDigitDestinations(ProgramBuilder& builder, ValueId digit);

// The permutation that sorts stably by the Boolean `key`.
ValueId AddRadixSort(ProgramBuilder& builder, ValueId key);

}  // namespace tercet
