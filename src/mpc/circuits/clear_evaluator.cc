#include "mpc/circuits/clear_evaluator.h"

#include <algorithm>
#include <vector>

namespace tercet {

BigInt EvaluateCircuit(const Circuit& circuit, const BigInt& inputs) {
  std::vector<uint8_t> wires = {0, 1};
  wires.reserve(2 + circuit.input_count + circuit.gates.size());
  for (size_t index = 0; index < circuit.input_count; ++index) {
    wires.push_back(static_cast<uint8_t>(mpz_tstbit(inputs.get_mpz_t(), index)));
  }
  for (const Circuit::Gate& gate : circuit.gates) {
    wires.push_back(gate.is_and ? wires[gate.left] & wires[gate.right]
                                : wires[gate.left] ^ wires[gate.right]);
  }
  BigInt outputs;
  for (size_t index = 0; index < circuit.outputs.size(); ++index) {
    if (wires[circuit.outputs[index]] != 0) {
      mpz_setbit(outputs.get_mpz_t(), index);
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
