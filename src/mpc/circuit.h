// A Boolean circuit that is evaluated on every row of its inputs, bit-sliced.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

namespace tercet {

// Wire 0 is the constant 0, wire 1 the constant 1, the next `input_count` wires are the inputs, and
// gate i drives wire 2 + input_count + i. Gates are in topological order, and all reach an output.
// Cost on shares: at most one bit per AND gate, row and party; one round per level of AND gates.
// AND gates that are used only in one tree of XOR gates cost one bit together.
struct Circuit {
  struct Gate {
    bool is_and = false;  // otherwise XOR
    uint32_t left = 0;
    uint32_t right = 0;
  };

  size_t input_count = 0;
  std::vector<Gate> gates;
  std::vector<uint32_t> outputs;
};

using CircuitPtr = std::shared_ptr<const Circuit>;

}  // namespace tercet
