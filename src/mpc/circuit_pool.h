// One copy per process of each named circuit, so that the queries of a batch share its memory.
#pragma once

#include <memory>
#include <string>

#include "mpc/circuit_schedule.h"

namespace tercet {

// Equal for equal circuits in all processes of one build. Not cryptographic.
uint64_t HashCircuit(const Circuit& circuit);

// The live schedule of an earlier call with an equal `name` and `circuit`, or else a new one. Thread-safe.
std::shared_ptr<const CircuitSchedule> InternCircuit(const std::string& name, Circuit circuit);

}  // namespace tercet
