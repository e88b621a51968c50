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

// The position of each row if those in which the one-plane `bit` equals `first_value` come first, in their
// order, and the others follow in reverse order. It is linear in `bit`, and so costs one row index per row.
ValueId AddReflectedDestinations(ProgramBuilder& builder, ValueId bit, bool first_value);
// The permutation that sorts by the Boolean `key`, for 6 row indexes per row and plane. Rows with equal keys
// are in `initial_order`, by default their own, if the key is even, and in the reverse of it if the key is
// odd.
ValueId AddReflectedRadixSort(ProgramBuilder& builder, ValueId key,
                              std::optional<ValueId> initial_order = std::nullopt);

}  // namespace tercet
