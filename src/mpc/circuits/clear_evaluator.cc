#include "mpc/circuits/clear_evaluator.h"

#include <algorithm>
#include <span>
#include <vector>

namespace tercet {

namespace {

constexpr size_t kLaneCount = 64;

// The value of every wire. Bit i belongs to rows[i], of which there are at most kLaneCount.
std::vector<uint64_t> EvaluateWires(const Circuit& circuit, std::span<const BigInt> rows) {
  std::vector<uint64_t> wires(2 + circuit.input_count);
  wires[1] = UINT64_MAX;
  for (size_t lane = 0; lane < rows.size(); ++lane) {
    for (size_t index = 0; index < circuit.input_count; ++index) {
      wires[2 + index] |= static_cast<uint64_t>(mpz_tstbit(rows[lane].get_mpz_t(), index)) << lane;
    }
  }
  wires.reserve(wires.size() + circuit.gates.size());
  for (const Circuit::Gate& gate : circuit.gates) {
    wires.push_back(gate.is_and ? wires[gate.left] & wires[gate.right]
                                : wires[gate.left] ^ wires[gate.right]);
  }
  return wires;
}

}  // namespace

BigInt EvaluateCircuit(const Circuit& circuit, const BigInt& inputs) {
  return EvaluateCircuitOnRows(circuit, {inputs}).front();
}

std::vector<BigInt> EvaluateCircuitOnRows(const Circuit& circuit, const std::vector<BigInt>& rows) {
  std::vector<BigInt> outputs(rows.size());
  std::vector<uint64_t> wires;
  for (size_t row = 0; row < rows.size(); ++row) {
    if (row % kLaneCount == 0) {
      wires = EvaluateWires(circuit, std::span(rows).subspan(row, std::min(kLaneCount, rows.size() - row)));
    }
    for (size_t index = 0; index < circuit.outputs.size(); ++index) {
      if ((wires[circuit.outputs[index]] >> (row % kLaneCount) & 1) != 0) {
        mpz_setbit(outputs[row].get_mpz_t(), index);
      }
    }
  }
  return outputs;
}

size_t CountAndGates(const Circuit& circuit) {
  return static_cast<size_t>(std::ranges::count_if(circuit.gates, &Circuit::Gate::is_and));
}

size_t CountAndLevels(const Circuit& circuit) {
  std::vector<size_t> levels(2 + circuit.input_count);
  for (const Circuit::Gate& gate : circuit.gates) {
    levels.push_back(std::max(levels[gate.left], levels[gate.right]) + (gate.is_and ? 1 : 0));
  }
  return std::ranges::max(levels);
}

}  // namespace tercet
