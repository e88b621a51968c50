// A deterministic, injective encoding of operations, for hash-consing and for hashing a Program.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "mpc/operation.h"

namespace tercet {

// Returns a number that is equal only for equal circuits.
using CircuitNumbering = std::function<uint64_t(const CircuitSchedule&)>;

void EncodeOperation(std::string& output, const Operation& operation, const CircuitNumbering& number_circuit);

}  // namespace tercet
