// The local step of a division by a constant: each holder of a two-party sharing divides its own addend.
#pragma once

#include "mpc/protocols/context.h"

namespace tercet {

// This party's addend of the operation::DivideAddends `division`, whose result is a two-party sharing of the
// same pair as `operand`. It is not masked: Reshare masks it before it is sent. If `operand` is a cleartext,
// the other addend is zero.
Shares DivideAddend(const ProtocolContext& context, const RingVector& operand, const Operation& division);

}  // namespace tercet
