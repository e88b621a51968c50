#include "mpc/circuit_schedule.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace tercet {
namespace {

using Instruction = CircuitSchedule::Instruction;
using Layout = CircuitSchedule::Layout;

constexpr uint32_t kConstantCount = 2;

constexpr uint32_t kNoWire = CircuitSchedule::kNoSlot;

// Indexed by wire.
struct GateAnalysis {
  uint32_t first_gate_wire = 0;
  std::vector<uint32_t> levels;  // the number of rounds before the gate's operands are available
  // The AND gates of a sum form a list that starts at the deepest one, which holds the sum. The others are 0.
  std::vector<uint32_t> next_terms;
  std::vector<bool> is_fused;
};

std::vector<uint32_t> CountUses(const Circuit& circuit) {
  std::vector<uint32_t> use_counts(kConstantCount + circuit.input_count);
  for (const Circuit::Gate& gate : circuit.gates) {
    Check(gate.left < use_counts.size() && gate.right < use_counts.size(),
          "a circuit is not in topological order");
    ++use_counts[gate.left];
    ++use_counts[gate.right];
    use_counts.push_back(0);
  }
  for (const uint32_t wire : circuit.outputs) ++use_counts.at(wire);
  return use_counts;
}

GateAnalysis AnalyzeGates(const Circuit& circuit) {
  struct TermList {
    uint32_t first = kNoWire;
    uint32_t last = kNoWire;
  };
  const std::vector<uint32_t> use_counts = CountUses(circuit);
  const size_t wire_count = use_counts.size();
  GateAnalysis analysis{static_cast<uint32_t>(kConstantCount + circuit.input_count),
                        std::vector<uint32_t>(wire_count), std::vector<uint32_t>(wire_count, kNoWire),
                        std::vector<bool>(wire_count)};
  std::vector<uint32_t> depths(wire_count);
  std::vector<TermList> sums(wire_count);  // the AND gates that affect the outputs only through this wire
  const auto get_sum = [&](uint32_t wire) { return use_counts[wire] == 1 ? sums[wire] : TermList{}; };
  for (uint32_t wire = analysis.first_gate_wire; wire < wire_count; ++wire) {
    const Circuit::Gate& gate = circuit.gates[wire - analysis.first_gate_wire];
    analysis.levels[wire] = std::max(depths[gate.left], depths[gate.right]);
    depths[wire] = analysis.levels[wire] + (gate.is_and ? 1 : 0);
    TermList deep = gate.is_and ? TermList{wire, wire} : get_sum(gate.left);
    TermList shallow = gate.is_and ? TermList{} : get_sum(gate.right);
    if (deep.first == kNoWire || (shallow.first != kNoWire && depths[shallow.first] > depths[deep.first]))
      std::swap(deep, shallow);
    if (shallow.first != kNoWire) {
      analysis.is_fused[shallow.first] = true;
      analysis.next_terms[deep.last] = shallow.first;
      deep.last = shallow.last;
    }
    sums[wire] = deep;
  }
  return analysis;
}

// A Layout whose instructions and outputs still refer to wires. XOR gates with 0 are removed.
Layout GroupGatesByLevel(const Circuit& circuit, size_t round_count) {
  const GateAnalysis analysis = AnalyzeGates(circuit);
  Layout layout;
  layout.levels.resize(round_count + 1);
  std::vector<uint32_t> aliases(analysis.levels.size());
  std::iota(aliases.begin(), aliases.end(), 0);
  const auto make_instruction = [&](uint32_t result, uint32_t wire) {
    const Circuit::Gate& gate = circuit.gates[wire - analysis.first_gate_wire];
    return Instruction{result, aliases[gate.left], aliases[gate.right]};
  };
  std::vector<uint32_t> sum_wires;
  for (uint32_t wire = analysis.first_gate_wire; wire < aliases.size(); ++wire) {
    const Instruction gate = make_instruction(wire, wire);
    if (analysis.is_fused[wire]) {
      aliases[wire] = 0;
    } else if (circuit.gates[wire - analysis.first_gate_wire].is_and) {
      sum_wires.push_back(wire);
    } else if (gate.left == 0 || gate.right == 0) {
      aliases[wire] = gate.left + gate.right;
    } else {
      layout.levels[analysis.levels[wire]].xor_gates.push_back(gate);
    }
  }
  for (const uint32_t wire : sum_wires) {
    CircuitSchedule::Level& level = layout.levels[analysis.levels[wire]];
    for (uint32_t term = wire; term != kNoWire; term = analysis.next_terms[term]) {
      level.and_gates.push_back(make_instruction(kNoWire, term));
    }
    level.and_gates.back().result = wire;
    ++level.sum_count;
  }
  for (const uint32_t wire : circuit.outputs) layout.output_slots.push_back(aliases[wire]);
  return layout;
}

// Gives a wire a slot from its definition to its last use.
class SlotAllocator {
 public:
  SlotAllocator(const Layout& wire_layout, size_t wire_count) : use_counts_(wire_count), slots_(wire_count) {
    for (const CircuitSchedule::Level& level : wire_layout.levels) {
      for (const std::vector<Instruction>* gates : {&level.xor_gates, &level.and_gates}) {
        for (const Instruction& gate : *gates) {
          ++use_counts_[gate.left];
          ++use_counts_[gate.right];
        }
      }
    }
    for (const uint32_t wire : wire_layout.output_slots) ++use_counts_[wire];
    slots_[1] = 1;
  }

  bool IsUsed(uint32_t wire) const { return use_counts_[wire] > 0; }
  size_t GetSlotCount() const { return slot_count_; }

  uint32_t DefineWire(uint32_t wire) {
    if (free_slots_.empty()) free_slots_.push_back(slot_count_++);
    slots_[wire] = free_slots_.back();
    free_slots_.pop_back();
    return slots_[wire];
  }

  uint32_t UseWire(uint32_t wire) {
    if (--use_counts_[wire] == 0 && wire >= kConstantCount) free_slots_.push_back(slots_[wire]);
    return slots_[wire];
  }

  void UseOperands(Instruction& gate) {
    gate.left = UseWire(gate.left);
    gate.right = UseWire(gate.right);
  }

 private:
  std::vector<uint32_t> use_counts_;
  std::vector<uint32_t> slots_;
  std::vector<uint32_t> free_slots_;
  uint32_t slot_count_ = kConstantCount;
};

Layout BuildLayout(const Circuit& circuit, size_t round_count) {
  Layout layout = GroupGatesByLevel(circuit, round_count);
  SlotAllocator allocator(layout, kConstantCount + circuit.input_count + circuit.gates.size());
  for (uint32_t wire = kConstantCount; wire < kConstantCount + circuit.input_count; ++wire) {
    layout.input_slots.push_back(allocator.IsUsed(wire) ? allocator.DefineWire(wire)
                                                        : CircuitSchedule::kNoSlot);
  }
  for (CircuitSchedule::Level& level : layout.levels) {
    for (Instruction& gate : level.xor_gates) {
      gate.result = allocator.DefineWire(gate.result);
      allocator.UseOperands(gate);
    }
    for (Instruction& gate : level.and_gates) allocator.UseOperands(gate);
    for (Instruction& gate : level.and_gates) {
      if (gate.result != kNoWire) gate.result = allocator.DefineWire(gate.result);
    }
  }
  for (uint32_t& output : layout.output_slots) output = allocator.UseWire(output);
  layout.slot_count = allocator.GetSlotCount();
  return layout;
}

}  // namespace

CircuitSchedule::CircuitSchedule(Circuit circuit) : circuit_(std::move(circuit)) {
  const GateAnalysis analysis = AnalyzeGates(circuit_);
  for (uint32_t wire = analysis.first_gate_wire; wire < analysis.levels.size(); ++wire) {
    if (!circuit_.gates[wire - analysis.first_gate_wire].is_and || analysis.is_fused[wire]) continue;
    if (analysis.levels[wire] >= sum_counts_.size()) sum_counts_.resize(analysis.levels[wire] + 1);
    ++sum_counts_[analysis.levels[wire]];
    ++sum_count_;
  }
  for (const uint64_t sum_count : sum_counts_) {
    for (size_t rows = 0; rows < padding_bits_.size(); ++rows)
      padding_bits_[rows] += (0 - sum_count * rows) % 8;
  }
}

uint64_t CircuitSchedule::GetMessageBytes(size_t row_count) const {
  return (sum_count_ * row_count + padding_bits_[row_count % 8]) / 8;
}

const Layout& CircuitSchedule::GetLayout() const {
  std::call_once(layout_flag_, [this] { layout_ = BuildLayout(circuit_, sum_counts_.size()); });
  return layout_;
}

}  // namespace tercet
