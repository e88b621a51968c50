// Shifts by secret amounts. A w-bit shift costs w gates and one level per bit of the amount.
#pragma once

#include <cstddef>

#include "mpc/circuits/circuit_builder.h"

namespace tercet {

// Both keep the width of `word`, and accept any unsigned `amount`.
Word ShiftLeft(CircuitBuilder& builder, const Word& word, const Word& amount);
// The lowest bit of the result is sticky: the OR of itself and all bits that are shifted out.
Word ShiftRightSticky(CircuitBuilder& builder, const Word& word, const Word& amount);

// The number of zeros above the highest 1, but at most `max_count`.
Word CountLeadingZeros(CircuitBuilder& builder, const Word& word, size_t max_count);

}  // namespace tercet
