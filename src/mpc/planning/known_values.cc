#include "mpc/planning/known_values.h"

#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// A party that knows the destinations of a placement builds the permutation itself, and shares it.
bool HasCleartextForm(const Operation& operation) {
  return FindCleartextForm(operation) != nullptr || operation.Is<operation::Placement>();
}

int FindKnower(const Operation& operation, const std::vector<int>& knowers) {
  if (const auto* input = std::get_if<operation::Input>(&operation.parameters))
    return input->supplier_party.value_or(kNobody);
  if (operation.Is<operation::Constant>()) return kEveryone;
  if (!HasCleartextForm(operation) && !IsSharedByKnower(operation)) return kNobody;
  int knower = kEveryone;
  for (const ValueId operand : operation.operands) {
    const int operand_knower = knowers[operand];
    if (operand_knower == kEveryone) continue;
    if (knower != kEveryone && knower != operand_knower) return kNobody;
    knower = operand_knower;
  }
  // The result depends on the addends, so a public operand must not be divided both in cleartext and on
  // shares.
  if (knower == kEveryone && operation.Is<operation::DivideAddends>()) return kNobody;
  // The placement of public destinations has three factors, of which each party lacks one.
  return knower == kEveryone && operation.kind == ShareKind::kPermutation ? kNobody : knower;
}

}  // namespace

std::vector<int> FindKnowers(std::span<const Operation> operations, std::vector<int> knowers) {
  for (const Operation& operation : operations.subspan(knowers.size()))
    knowers.push_back(FindKnower(operation, knowers));
  return knowers;
}

bool IsSharedByKnower(const Operation& operation) {
  const auto* exchange = std::get_if<operation::Exchange>(&operation.parameters);
  return operation.Is<operation::Input>() || (exchange != nullptr && exchange->stays_known);
}

}  // namespace tercet
