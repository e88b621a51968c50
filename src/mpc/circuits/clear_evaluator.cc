#include "mpc/circuits/clear_evaluator.h"

#include <algorithm>
#include <vector>

namespace tercet {

BitPlanes EvaluateCircuitOnPlanes(const Circuit& circuit, const BitPlanes& inputs) {
  BitPlanes outputs = BitPlanes::MakeZeros(inputs.row_count, circuit.outputs.size());
  std::vector<uint64_t> wires(2 + circuit.input_count + circuit.gates.size());
  wires[1] = UINT64_MAX;
  for (size_t word = 0; word < inputs.GetPlaneWordCount(); ++word) {
    size_t wire = 2;
    for (size_t plane = 0; plane < circuit.input_count; ++plane) wires[wire++] = inputs.GetPlane(plane)[word];
    for (const Circuit::Gate& gate : circuit.gates)
      wires[wire++] =
          gate.is_and ? wires[gate.left] & wires[gate.right] : wires[gate.left] ^ wires[gate.right];
    for (size_t plane = 0; plane < outputs.bit_width; ++plane)
      outputs.GetPlane(plane)[word] = wires[circuit.outputs[plane]];
  }
  return outputs;
}

BigInt EvaluateCircuit(const Circuit& circuit, const BigInt& inputs) {
  return EvaluateCircuitOnRows(circuit, {inputs}).front();
}

std::vector<BigInt> EvaluateCircuitOnRows(const Circuit& circuit, const std::vector<BigInt>& rows) {
  std::vector<BigInt> outputs(rows.size());
  if (rows.empty()) return outputs;
  const BitPlanes planes =
      EvaluateCircuitOnPlanes(circuit, BitPlanes::MakeFromValues(rows.size(), circuit.input_count, rows));
  for (size_t plane = 0; plane < planes.bit_width; ++plane) {
    for (size_t row = 0; row < rows.size(); ++row) {
      if (GetBit(planes.GetPlane(plane), row) != 0) mpz_setbit(outputs[row].get_mpz_t(), plane);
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
