// Evaluates and measures circuits in cleartext.
#pragma once

#include <cstddef>
#include <vector>

#include "common/big_int.h"
#include "mpc/circuit.h"
#include "mpc/vectors/bit_planes.h"

namespace tercet {

// Plane i of `inputs` is input i. Plane i of the result is output i.
BitPlanes EvaluateCircuitOnPlanes(const Circuit& circuit, const BitPlanes& inputs);
// Bit i of `inputs`, in two's complement, is input i. Bit i of the result is output i.
BigInt EvaluateCircuit(const Circuit& circuit, const BigInt& inputs);
// The same for each of `rows`.
std::vector<BigInt> EvaluateCircuitOnRows(const Circuit& circuit, const std::vector<BigInt>& rows);

size_t CountAndGates(const Circuit& circuit);
// The number of AND gates on the longest path.
size_t CountAndLevels(const Circuit& circuit);

}  // namespace tercet
