// A Circuit ordered by communication round, with wires mapped to reusable storage slots.
//
// A sum of products needs only one resharing, whatever its length. AND gates whose results are used only in
// one tree of XOR gates are therefore fused: together they cost one bit, in the round of the deepest.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <vector>

#include "mpc/circuit.h"

namespace tercet {

// Thread-safe. The constructor computes only what cost estimates need; slots are assigned on first use.
class CircuitSchedule {
 public:
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  // A gate on slots. An XOR's result is never one of its operands. The results of a level's AND gates may
  // reuse the slots of their operands. An AND gate with the result kNoSlot is added to the next one.
  struct Instruction {
    uint32_t result = 0;
    uint32_t left = 0;
    uint32_t right = 0;
  };
  // The XOR gates run first. The last level has no AND gate; every other has at least one.
  struct Level {
    std::vector<Instruction> xor_gates;
    std::vector<Instruction> and_gates;
    size_t sum_count = 0;  // the AND gates that have a result
  };
  // Slots 0 and 1 hold the constants.
  struct Layout {
    std::vector<Level> levels;
    std::vector<uint32_t> input_slots;  // kNoSlot for an unused input
    std::vector<uint32_t> output_slots;
    size_t slot_count = 2;
  };

  explicit CircuitSchedule(Circuit circuit);

  const Circuit& GetCircuit() const { return circuit_; }
  // The number of sums of AND gates in each round.
  const std::vector<uint32_t>& GetSumCounts() const { return sum_counts_; }
  // The sum over all rounds of the bytes that hold one bit per sum and row.
  uint64_t GetMessageBytes(size_t row_count) const;
  const Layout& GetLayout() const;

 private:
  Circuit circuit_;
  std::vector<uint32_t> sum_counts_;
  uint64_t sum_count_ = 0;
  std::array<uint64_t, 8> padding_bits_{};  // of all rounds, by row count modulo 8
  mutable std::once_flag layout_flag_;
  mutable Layout layout_;
};

}  // namespace tercet
