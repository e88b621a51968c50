// Conversions between arithmetic and Boolean shares, after ABY3 (Mohassel and Rindal, CCS 2018).
#pragma once

#include <memory>

#include "mpc/circuit_schedule.h"
#include "mpc/protocols/context.h"

namespace tercet {

// Boolean shares of two addends of `bit_width` bits each. Reveals nothing. One round; one word per row from
// replicated shares, in which a pair already knows one addend, and two words from two-party shares.
Protocol<BooleanShares> ShareAddends(ProtocolContext& context, const ArithmeticShares& value,
                                     const Sharing& source, size_t bit_width);
ProtocolCost DeclareShareAddends(Turn turn, const Sharing& source, uint64_t vector_size);

// Evaluates the operation::ToArithmetic `conversion`, and returns this party's addend of its two-party
// result.
//
// Without an adder: the outsider knows the XOR of two components of each bit and shares it arithmetically;
// the pair knows the third and applies it locally. Plane i costs ring_width - i bits per row, in one round.
// With an adder: the parties add a mask that one member of the pair knows, and open the sum, which is
// uniform, to the other member. That costs the adder, ring_width bits per row and one more round.
Protocol<RingVector> ConvertToArithmetic(ProtocolContext& context, const BooleanShares& value,
                                         const Operation& conversion);
ProtocolCost DeclareConvertToArithmetic(Turn turn, size_t value_width, const Operation& conversion);

// Evaluates the operation::BitProduct `product`, and returns this party's addend of its three-party result.
// Reveals nothing. Two words per row of the operands, one round.
Protocol<RingVector> MultiplyByBit(ProtocolContext& context, const BooleanShares& bit,
                                   const ArithmeticShares& value, const Operation& product);
ProtocolCost DeclareMultiplyByBit(Turn turn, uint64_t vector_size);

// The adder that makes `conversion` cheapest in bytes and rounds together, or null.
std::shared_ptr<const CircuitSchedule> ChooseConversionAdder(size_t value_width, const Operation& conversion);

}  // namespace tercet
