// Exact division of arithmetic shares by a public constant, without converting them to bits.
//
// The two holders of a two-party sharing divide their addends locally. A circuit on the remainders and top
// bits alone finds whether the sum of the addends wrapped and whether the remainders carry. Opens nothing.
// Cost: about 14 bits per bit of the divisor, and 3 words of the result's ring, per row.
#pragma once

#include <cstdint>

#include "mpc/program_builder.h"

namespace tercet {

// The arithmetic `value` divided by `divisor`, rounded down. Arbitrary in rows where `value` is outside
// `range`. `value` needs only the ring that `range` needs, however wide the result's ring is.
ValueId AddQuotient(ProgramBuilder& builder, ValueId value, const Range& range, uint64_t divisor);

}  // namespace tercet
