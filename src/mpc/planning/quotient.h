// Division of arithmetic shares by a public constant, without converting them to bits.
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
// With a `dropped_bit_count`, the dividend is AddApproximateQuotient(value, range, -dropped_bit_count).
ValueId AddQuotient(ProgramBuilder& builder, ValueId value, const Range& range, uint64_t divisor,
                    int dropped_bit_count = 0);

// An integer in (x - 2, x + 1), for x = value * 2^exponent / divisor. It is at most x if `divisor` is 1, and
// exact if `exponent` is then 0. `range` is as for AddQuotient. Costs 11 bits per row, and the bits by which
// the result's ring exceeds what `range` needs.
//
// The error depends on the addends, and so differs between runs. The caller must remove it exactly (I9).
ValueId AddApproximateQuotient(ProgramBuilder& builder, ValueId value, const Range& range, int exponent,
                               uint64_t divisor = 1);

}  // namespace tercet
