// Builds Boolean circuits with constant folding, hash-consing and dead-gate removal.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "mpc/circuit.h"

namespace tercet {

// A signal of one CircuitBuilder. The lowest bit marks a complement, so NOT needs no gate.
using Wire = uint32_t;
inline constexpr Wire kFalseWire = 0;
inline constexpr Wire kTrueWire = 1;

// An integer, least significant bit first.
using Word = std::vector<Wire>;

// The trade-off between AND gates (bytes) and AND levels (rounds). The figures are for a w-bit adder, then
// for a comparison.
enum class CircuitForm {
  kRipple,     // w bits sent in w levels; w bits in sqrt(2 w) levels
  kCarrySkip,  // under 2 w bits in 2 sqrt(w) levels; as kRipple
  kBlocked,    // about 3 w bits in log2(w) + 3 levels; 1.25 w bits in log2(w) + 2 levels
  kShallow,    // about w log2(w) bits in log2(w) + 1 levels; 1.5 w bits in as many levels
};

// The cheapest form for a circuit that is evaluated on `total_row_count` rows over all partitions.
CircuitForm ChooseCircuitForm(size_t total_row_count);
// For use in the name of a circuit.
std::string GetFormName(CircuitForm form);

// Not thread-safe. Unused gates cost nothing in the finished circuit, so callers may build them freely.
class CircuitBuilder {
 public:
  explicit CircuitBuilder(CircuitForm form = CircuitForm::kShallow);

  CircuitForm GetForm() const { return form_; }

  // The next `bit_width` inputs of the circuit.
  Word AddInput(size_t bit_width);

  static Wire Not(Wire wire) { return wire ^ 1U; }
  Wire Xor(Wire left, Wire right);
  Wire And(Wire left, Wire right);
  Wire Or(Wire left, Wire right) { return Not(And(Not(left), Not(right))); }
  // Each costs one AND gate.
  Wire Select(Wire condition, Wire if_true, Wire if_false);
  Wire Majority(Wire first, Wire second, Wire third);

  // The XOR of left[i] AND right[i]. Its gates are its own, so that it always sends one bit.
  Wire SumProducts(std::span<const Wire> left, std::span<const Wire> right);
  // Trees of minimum depth, given the depths of `wires`.
  Wire AndAll(std::span<const Wire> wires);
  Wire OrAll(std::span<const Wire> wires);
  Wire XorAll(std::span<const Wire> wires);

  // The number of AND gates on the longest path from an input to `wire`.
  uint32_t GetDepth(Wire wire) const { return nodes_[wire / 2].depth; }

  // The gates that `outputs` depend on, with all inputs.
  Circuit Finish(const Word& outputs) const;

 private:
  enum class NodeKind : uint8_t { kSource, kXor, kAnd };
  struct Node {
    NodeKind kind = NodeKind::kSource;
    Wire left = kFalseWire;
    Wire right = kFalseWire;
    uint32_t depth = 0;
  };

  uint32_t& FindGateSlot(NodeKind kind, Wire left, Wire right);
  uint32_t AppendGate(NodeKind kind, Wire left, Wire right);
  Wire InternGate(NodeKind kind, Wire left, Wire right);
  std::vector<bool> MarkLiveNodes(const Word& outputs) const;

  CircuitForm form_;
  std::vector<Node> nodes_;  // node 0 is the constant
  Word inputs_;
  // Open addressing; a slot holds the index of a gate in nodes_, or 0. At most half of the slots are used.
  std::vector<uint32_t> gate_slots_;
};

}  // namespace tercet
