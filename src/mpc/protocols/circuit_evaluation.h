// Evaluates a Boolean circuit on replicated shares (Araki et al., CCS 2016). Reveals nothing.
// Cost: one bit per sum of AND gates (see CircuitSchedule), row and party; one round per level of AND gates.
#pragma once

#include <span>

#include "mpc/circuit_schedule.h"
#include "mpc/protocols/context.h"

namespace tercet {

// The circuit's inputs are the concatenated planes of `inputs`, which have `row_count` rows.
Protocol<BooleanShares> EvaluateSharedCircuit(ProtocolContext& context, const CircuitSchedule& schedule,
                                              std::span<const BooleanShares* const> inputs, size_t row_count);
ProtocolCost DeclareCircuit(Turn turn, const CircuitSchedule& schedule, size_t row_count);

}  // namespace tercet
