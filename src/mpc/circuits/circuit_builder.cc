#include "mpc/circuits/circuit_builder.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <queue>
#include <utility>

#include "common/error.h"

namespace tercet {
namespace {

// One level lasts as long as 30 million gate bits on a link (journal/circuit_forms.md).
constexpr size_t kMinRippleRowCount = size_t{1} << 22;
constexpr size_t kMinCarrySkipRowCount = size_t{1} << 17;
constexpr size_t kMinBlockedRowCount = size_t{1} << 13;
constexpr size_t kMaxNodeCount = size_t{1} << 30;

}  // namespace

CircuitForm ChooseCircuitForm(size_t total_row_count) {
  if (total_row_count >= kMinRippleRowCount) {
    return CircuitForm::kRipple;
  }
  if (total_row_count >= kMinCarrySkipRowCount) {
    return CircuitForm::kCarrySkip;
  }
  return total_row_count >= kMinBlockedRowCount ? CircuitForm::kBlocked : CircuitForm::kShallow;
}

std::string GetFormName(CircuitForm form) {
  constexpr std::array kNames = {"ripple", "carry_skip", "blocked", "shallow"};
  return kNames.at(static_cast<size_t>(form));
}

CircuitBuilder::CircuitBuilder(CircuitForm form) : form_(form), nodes_(1) {}

Word CircuitBuilder::AddInput(size_t bit_width) {
  Word word(bit_width);
  for (Wire& wire : word) {
    wire = static_cast<Wire>(2 * nodes_.size());
    nodes_.emplace_back();
    inputs_.push_back(wire);
  }
  return word;
}

uint32_t& CircuitBuilder::FindGateSlot(NodeKind kind, Wire left, Wire right) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  for (size_t index = (uint64_t{left} << 32 | right) * kMultiplier >> 32;; ++index) {
    uint32_t& slot = gate_slots_[index & (gate_slots_.size() - 1)];
    const Node& node = nodes_[slot];
    if (slot == 0 || (node.left == left && node.right == right && node.kind == kind)) {
      return slot;
    }
  }
}

uint32_t CircuitBuilder::AppendGate(NodeKind kind, Wire left, Wire right) {
  Check(nodes_.size() < kMaxNodeCount, "a circuit exceeds kMaxNodeCount gates");
  nodes_.push_back(
      {kind, left, right, std::max(GetDepth(left), GetDepth(right)) + (kind == NodeKind::kAnd ? 1 : 0)});
  return nodes_.size() - 1;
}

Wire CircuitBuilder::InternGate(NodeKind kind, Wire left, Wire right) {
  if (2 * nodes_.size() > gate_slots_.size()) {
    gate_slots_.assign(std::bit_ceil(8 * nodes_.size()), 0);
    for (uint32_t index = 1; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      if (node.kind == NodeKind::kAnd || node.kind == NodeKind::kXor) {
        FindGateSlot(node.kind, node.left, node.right) = index;
      }
    }
  }
  uint32_t& slot = FindGateSlot(kind, left, right);
  if (slot == 0) slot = AppendGate(kind, left, right);
  return 2 * slot;
}

Wire CircuitBuilder::Xor(Wire left, Wire right) {
  const Wire complement = (left ^ right) & 1U;
  const Wire earlier = std::min(left, right) & ~1U;
  const Wire later = std::max(left, right) & ~1U;
  if (earlier == later) {
    return complement;
  }
  if (earlier == kFalseWire) {
    return later ^ complement;
  }
  // a ^ (a ^ b) = b
  const Node& node = nodes_[later / 2];
  if (node.kind == NodeKind::kXor && (node.left == earlier || node.right == earlier)) {
    return node.left ^ node.right ^ earlier ^ complement;
  }
  return InternGate(NodeKind::kXor, earlier, later) ^ complement;
}

Wire CircuitBuilder::And(Wire left, Wire right) {
  if (left > right) {
    std::swap(left, right);
  }
  if (left == kFalseWire || left == Not(right)) {
    return kFalseWire;
  }
  if (left == kTrueWire || left == right) {
    return right;
  }
  return InternGate(NodeKind::kAnd, left, right);
}

Wire CircuitBuilder::Select(Wire condition, Wire if_true, Wire if_false) {
  return Xor(if_false, And(condition, Xor(if_true, if_false)));
}

Wire CircuitBuilder::Majority(Wire first, Wire second, Wire third) {
  // With a constant operand, a plain AND or OR folds further than the general form.
  std::array<Wire, 3> sorted = {first, second, third};
  std::ranges::sort(sorted);
  if (sorted[0] <= kTrueWire) {
    return sorted[0] == kTrueWire ? Or(sorted[1], sorted[2]) : And(sorted[1], sorted[2]);
  }
  return Select(Xor(first, second), third, first);
}

Wire CircuitBuilder::SumProducts(std::span<const Wire> left, std::span<const Wire> right) {
  Wire sum = kFalseWire;
  for (size_t index = 0; index < left.size(); ++index) {
    const auto [first, second] = std::minmax(left[index], right[index]);
    sum = Xor(sum, first <= kTrueWire ? And(first, second) : 2 * AppendGate(NodeKind::kAnd, first, second));
  }
  return sum;
}

Wire CircuitBuilder::AndAll(std::span<const Wire> wires) {
  Word distinct(wires.begin(), wires.end());
  std::ranges::sort(distinct);
  distinct.erase(std::unique(distinct.begin(), distinct.end()), distinct.end());

  using Entry = std::pair<uint32_t, Wire>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> by_depth;
  by_depth.emplace(0, kTrueWire);
  for (const Wire wire : distinct) {
    by_depth.emplace(GetDepth(wire), wire);
  }
  while (by_depth.size() > 1) {
    const Wire first = by_depth.top().second;
    by_depth.pop();
    const Wire product = And(first, by_depth.top().second);
    by_depth.pop();
    by_depth.emplace(GetDepth(product), product);
  }
  return by_depth.top().second;
}

Wire CircuitBuilder::OrAll(std::span<const Wire> wires) {
  Word complements(wires.size());
  std::ranges::transform(wires, complements.begin(), Not);
  return Not(AndAll(complements));
}

Wire CircuitBuilder::XorAll(std::span<const Wire> wires) {
  Wire parity = kFalseWire;
  for (const Wire wire : wires) {
    parity = Xor(parity, wire);
  }
  return parity;
}

std::vector<bool> CircuitBuilder::MarkLiveNodes(const Word& outputs) const {
  std::vector<bool> is_live(nodes_.size());
  for (const Wire output : outputs) {
    is_live[output / 2] = true;
  }
  for (size_t index = nodes_.size(); index-- > 0;) {
    if (is_live[index]) {
      is_live[nodes_[index].left / 2] = true;
      is_live[nodes_[index].right / 2] = true;
    }
  }
  return is_live;
}

Circuit CircuitBuilder::Finish(const Word& outputs) const {
  Circuit circuit{.input_count = inputs_.size()};
  const auto append_gate = [&](bool is_and, uint32_t left, uint32_t right) {
    circuit.gates.push_back({is_and, left, right});
    return static_cast<uint32_t>(1 + circuit.input_count + circuit.gates.size());
  };

  // The number in `circuit` of each Wire. A complement gets its XOR gate on first use.
  constexpr uint32_t kUnassigned = UINT32_MAX;
  std::vector<uint32_t> numbers(2 * nodes_.size(), kUnassigned);
  numbers[kFalseWire] = 0;
  numbers[kTrueWire] = 1;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    numbers[inputs_[index]] = static_cast<uint32_t>(2 + index);
  }
  const auto get_number = [&](Wire wire) {
    if (numbers[wire] == kUnassigned) {
      numbers[wire] = append_gate(false, numbers[Not(wire)], 1);
    }
    return numbers[wire];
  };

  const std::vector<bool> is_live = MarkLiveNodes(outputs);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (is_live[index] && node.kind != NodeKind::kSource) {
      const uint32_t left = get_number(node.left);
      const uint32_t right = get_number(node.right);
      numbers[2 * index] = append_gate(node.kind == NodeKind::kAnd, left, right);
    }
  }
  for (const Wire output : outputs) {
    circuit.outputs.push_back(get_number(output));
  }
  return circuit;
}

}  // namespace tercet
