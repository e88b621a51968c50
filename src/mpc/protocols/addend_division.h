// The local step of a division by a constant: each holder of a two-party sharing divides its own addend.
#pragma once

#include "mpc/protocols/context.h"

namespace tercet {

// This party's addend of the operation::DivideAddends `division`, whose result is a two-party sharing of the
// same pair as `addend`. It is not masked: Reshare masks it before it is sent.
Shares DivideAddend(const ProtocolContext& context, RingVector addend, const Operation& division);

}  // namespace tercet
