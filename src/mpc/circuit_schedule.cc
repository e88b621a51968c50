#include "mpc/circuit_schedule.h"

#include <algorithm>

#include "common/error.h"

namespace tercet {
namespace {

using Instruction = CircuitSchedule::Instruction;
using Layout = CircuitSchedule::Layout;

constexpr uint32_t kConstantCount = 2;

// Calls visit(gate, its wire, its level) in order. A level's gates read only wires of earlier rounds.
template <typename Visit>
void VisitGates(const Circuit& circuit, Visit visit) {
  std::vector<uint32_t> depths(kConstantCount + circuit.input_count);
  depths.reserve(depths.size() + circuit.gates.size());
  for (const Circuit::Gate& gate : circuit.gates) {
    Check(gate.left < depths.size() && gate.right < depths.size(), "a circuit is not in topological order");
    const uint32_t level = std::max(depths[gate.left], depths[gate.right]);
    visit(gate, static_cast<uint32_t>(depths.size()), level);
    depths.push_back(level + (gate.is_and ? 1 : 0));
  }
}

// Gives a wire a slot from its definition to its last use.
class SlotAllocator {
 public:
  explicit SlotAllocator(const Circuit& circuit)
      : use_counts_(kConstantCount + circuit.input_count + circuit.gates.size()), slots_(use_counts_.size()) {
    for (const Circuit::Gate& gate : circuit.gates) {
      ++use_counts_[gate.left];
      ++use_counts_[gate.right];
    }
    for (const uint32_t wire : circuit.outputs) ++use_counts_.at(wire);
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
  Layout layout;
  layout.levels.resize(round_count + 1);
  VisitGates(circuit, [&](const Circuit::Gate& gate, uint32_t wire, uint32_t level) {
    (gate.is_and ? layout.levels[level].and_gates : layout.levels[level].xor_gates)
        .push_back({wire, gate.left, gate.right});
  });
  SlotAllocator allocator(circuit);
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
    for (Instruction& gate : level.and_gates) gate.result = allocator.DefineWire(gate.result);
  }
  for (const uint32_t wire : circuit.outputs) layout.output_slots.push_back(allocator.UseWire(wire));
  layout.slot_count = allocator.GetSlotCount();
  return layout;
}

}  // namespace

CircuitSchedule::CircuitSchedule(Circuit circuit) : circuit_(std::move(circuit)) {
  VisitGates(circuit_, [&](const Circuit::Gate& gate, uint32_t, uint32_t level) {
    if (!gate.is_and) return;
    if (level == and_counts_.size()) and_counts_.push_back(0);
    ++and_counts_[level];
    ++and_count_;
  });
  for (const uint64_t and_count : and_counts_) {
    for (size_t rows = 0; rows < padding_bits_.size(); ++rows)
      padding_bits_[rows] += (0 - and_count * rows) % 8;
  }
}

uint64_t CircuitSchedule::GetMessageBytes(size_t row_count) const {
  return (and_count_ * row_count + padding_bits_[row_count % 8]) / 8;
}

const Layout& CircuitSchedule::GetLayout() const {
  std::call_once(layout_flag_, [this] { layout_ = BuildLayout(circuit_, and_counts_.size()); });
  return layout_;
}

}  // namespace tercet
