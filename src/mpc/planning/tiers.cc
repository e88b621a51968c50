#include "mpc/planning/tiers.h"

#include <algorithm>

namespace tercet {
namespace {

// A one-party value is not additive: a later stage derives it again from replicated shares.
bool IsAdditive(const Operation& operation) {
  return !operation.sharing.IsReplicated() && !operation.sharing.IsOneParty();
}

// Lowers `groups` until no operand follows its consumer, and no additive value leaves its group.
void PropagateGroups(const std::vector<Operation>& operations, std::vector<uint32_t>& groups) {
  for (bool has_changed = true; has_changed;) {
    has_changed = false;
    for (size_t value = operations.size(); value-- > 0;) {
      for (const ValueId operand : operations[value].operands)
        groups[operand] = std::min(groups[operand], groups[value]);
    }
    for (size_t value = 0; value < operations.size(); ++value) {
      for (const ValueId operand : operations[value].operands) {
        if (groups[operand] >= groups[value] || !IsAdditive(operations[operand])) continue;
        groups[value] = groups[operand];
        has_changed = true;
      }
    }
  }
}

}  // namespace

std::vector<uint32_t> AssignTierGroups(const OperationGraph& graph,
                                       const std::vector<uint32_t>& output_tiers) {
  const std::vector<Operation>& operations = graph.operations;
  std::vector<uint32_t> groups(operations.size());
  if (output_tiers.empty() || std::ranges::max(output_tiers) == 0) return groups;

  std::vector<uint32_t> tiers(operations.size(), std::ranges::max(output_tiers));
  for (size_t index = 0; index < graph.outputs.size(); ++index) {
    uint32_t& tier = tiers[graph.outputs[index]];
    tier = std::min(tier, output_tiers.at(index));
  }
  PropagateGroups(operations, tiers);
  for (size_t value = 0; value < operations.size(); ++value) {
    groups[value] = 2 * tiers[value] + 1;
    for (const ValueId operand : operations[value].operands) {
      if (tiers[operand] < tiers[value]) groups[operand] = 2 * tiers[operand];
    }
  }
  PropagateGroups(operations, groups);
  return groups;
}

}  // namespace tercet
