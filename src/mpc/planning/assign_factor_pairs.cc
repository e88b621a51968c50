#include <algorithm>
#include <optional>

#include "mpc/planning/plan_program.h"
#include "mpc/protocols/roles.h"

namespace tercet {
namespace {

// A computing party that supplies a permutation may know both factors, so two suffice.
std::optional<int> GetSupplierParty(const std::vector<Operation>& operations, const Operation& permutation) {
  if (permutation.Is<operation::Placement>()) {
    const Sharing& sharing = operations[permutation.operands[0]].sharing;
    return sharing.IsOneParty() ? std::optional(sharing.GetHolder()) : std::nullopt;
  }
  const auto* input = std::get_if<operation::Input>(&permutation.parameters);
  return input != nullptr ? input->supplier_party : std::nullopt;
}

// The pairs of all factors, given those of the first. Empty if the supplier is outside one of `first`.
std::vector<PairRotation> CompleteFactorPairs(const PairRotation& first, std::optional<int> supplier) {
  std::vector<PairRotation> factor_pairs(supplier ? 2 : 3, first);
  for (size_t partition = 0; partition < PairRotation::kPeriod; ++partition) {
    const int pair = first.GetPair(partition);
    if (supplier && !IsInPair(*supplier, pair)) return {};
    const bool is_ascending = supplier ? pair == *supplier : partition % 2 == 0;
    const int second = is_ascending ? GetNextParty(pair) : GetPreviousParty(pair);
    factor_pairs[1].pairs[partition] = second;
    if (!supplier) factor_pairs[2].pairs[partition] = GetThirdParty(pair, second);
  }
  return factor_pairs;
}

// Assigns default pairs to `permutation` unless it has pairs.
void RequireFactorPairs(std::vector<Operation>& operations, ValueId permutation) {
  Operation& operation = operations[permutation];
  if (!operation.factor_pairs.empty()) return;
  const std::optional<int> supplier = GetSupplierParty(operations, operation);
  PairRotation first;
  for (size_t partition = 0; partition < PairRotation::kPeriod; ++partition) {
    first.pairs[partition] = supplier ? (*supplier + (permutation + partition) % 2) % kPartyCount
                                      : RoleAssignment{permutation, partition}.ChoosePair();
  }
  operation.factor_pairs = CompleteFactorPairs(first, supplier);
}

// Every partition receives the shares of partition 0, and with them its roles.
void InheritFactorPairs(std::vector<Operation>& operations, Operation& broadcast) {
  RequireFactorPairs(operations, broadcast.operands[0]);
  for (const PairRotation& source : operations[broadcast.operands[0]].factor_pairs) {
    broadcast.factor_pairs.emplace_back().pairs.fill(source.GetPair(0));
  }
}

bool IsInverse(const Operation& permute) {
  return std::get<operation::Permute>(permute.parameters).is_inverse;
}

// Makes `permutation`, or its inverse, start where the Permute `earlier` ends, unless it already has pairs.
void ChainPermutation(std::vector<Operation>& operations, const Operation& earlier, Operation& permutation,
                      bool is_inverse) {
  RequireFactorPairs(operations, earlier.operands[0]);
  if (!permutation.factor_pairs.empty()) return;
  permutation.factor_pairs =
      CompleteFactorPairs(operations[earlier.operands[0]].GetFirstPairs(!IsInverse(earlier)),
                          GetSupplierParty(operations, permutation));
  if (is_inverse) std::ranges::reverse(permutation.factor_pairs);
}

// The pairs of a cached group do not depend on the rest of the program. Each permutation starts where the
// previous one ends.
void AssignCachedPairs(std::vector<Operation>& operations, const Operation& load) {
  PairRotation first;
  for (size_t partition = 0; partition < PairRotation::kPeriod; ++partition)
    first.pairs[partition] = RoleAssignment{0, partition}.ChoosePair();
  for (size_t position = 0; position < load.operands.size(); ++position) {
    Operation& store = operations[load.operands[position]];
    if (store.kind != ShareKind::kPermutation) continue;
    Operation& source = operations[store.operands[position]];
    if (source.factor_pairs.empty())
      source.factor_pairs = CompleteFactorPairs(first, GetSupplierParty(operations, source));
    RequireFactorPairs(operations, store.operands[position]);
    store.factor_pairs = source.factor_pairs;
    first = source.factor_pairs.back();
  }
}

}  // namespace

void AssignFactorPairs(std::vector<Operation>& operations) {
  for (Operation& operation : operations) {
    const auto* load = std::get_if<operation::Load>(&operation.parameters);
    if (load == nullptr) continue;
    AssignCachedPairs(operations, operation);
    operation.factor_pairs = operations[operation.operands[load->position]].factor_pairs;
  }
  // The last Permute from which each value derives through linear operations.
  std::vector<const Operation*> origins(operations.size());
  for (ValueId value = 0; value < operations.size(); ++value) {
    Operation& operation = operations[value];
    if (operation.sharing.IsOneParty()) continue;
    if (operation.Is<operation::Permute>()) {
      if (const Operation* origin = origins[operation.operands[1]]) {
        ChainPermutation(operations, *origin, operations[operation.operands[0]], IsInverse(operation));
      }
      origins[value] = &operation;
    } else if (operation.Is<operation::Placement>()) {
      if (const Operation* origin = origins[operation.operands[0]])
        ChainPermutation(operations, *origin, operation, false);
    } else if (operation.IsLinear()) {
      for (const ValueId operand : operation.operands)
        origins[value] = std::max(origins[value], origins[operand], std::less<>());
    } else if (operation.IsCrossPartition() && operation.kind == ShareKind::kPermutation) {
      InheritFactorPairs(operations, operation);
    }
  }
  for (ValueId value = 0; value < operations.size(); ++value) {
    if (operations[value].kind == ShareKind::kPermutation) RequireFactorPairs(operations, value);
  }
}

}  // namespace tercet
