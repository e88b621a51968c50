#include <algorithm>

#include "mpc/planning/plan_program.h"
#include "mpc/protocols/bit_sharing.h"
#include "mpc/protocols/conversion.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// Whether `consumer` reads `value` only as a factor whose other factor is another, replicated value.
bool IsFactorOfReplicatedValues(const std::vector<Operation>& operations, const Operation& consumer,
                                ValueId value) {
  if (!consumer.Is<operation::Products>() && !consumer.Is<operation::BandProducts>()) return false;
  for (size_t index = 0; index < consumer.operands.size(); ++index) {
    const ValueId other = consumer.operands[index ^ 1];
    if (consumer.operands[index] == value && (other == value || !operations[other].sharing.IsReplicated()))
      return false;
  }
  return true;
}

// Of converting a bit to two-party shares, and replicating those.
uint64_t CountReplicationBytes(size_t row_count, size_t ring_width) {
  return CountBitSharingBytes(row_count, ring_width) + 2 * GetPackedSize(row_count, ring_width);
}

}  // namespace

bool ShareFactorsPairwise(std::vector<Operation>& operations) {
  const std::vector<uint32_t> levels = ComputeLevels(operations);
  const auto is_candidate = [&](const Operation& reshare) {
    return reshare.Is<operation::Reshare>() && reshare.sharing.IsReplicated() &&
           IsConvertedBit(operations, operations[reshare.operands[0]]) &&
           !operations[reshare.operands[0]].sharing.IsOneParty() &&
           ChooseBitCompression(reshare.shape.row_count, reshare.bit_width);
  };
  std::vector<bool> candidates(operations.size());
  std::vector<std::vector<ValueId>> consumers(operations.size());
  for (ValueId value = 0; value < operations.size(); ++value) {
    candidates[value] = is_candidate(operations[value]);
    for (const ValueId operand : operations[value].operands) {
      if (candidates[operand]) consumers[operand].push_back(value);
    }
  }
  // Of two bits that are multiplied, the one in the wider ring saves more.
  std::vector<ValueId> order;
  for (ValueId value = 0; value < operations.size(); ++value) {
    if (!consumers[value].empty()) order.push_back(value);
  }
  std::ranges::stable_sort(order, std::greater(), [&](ValueId value) { return operations[value].bit_width; });
  bool has_changed = false;
  for (const ValueId value : order) {
    std::vector<ValueId> products;
    size_t remaining_width = 0;  // in which the other consumers need replicated shares
    for (const ValueId consumer : consumers[value]) {
      if (levels[consumer] == levels[value] &&
          IsFactorOfReplicatedValues(operations, operations[consumer], value)) {
        products.push_back(consumer);
      } else {
        remaining_width = std::max(remaining_width,
                                   GetKernel(operations[consumer]).GetOperandRingWidth(operations[consumer]));
      }
    }
    const size_t row_count = operations[value].shape.row_count;
    const size_t ring_width = operations[value].bit_width;
    if (kPartyCount * CountBitSharingBytes(row_count, ring_width) +
            CountReplicationBytes(row_count, remaining_width) >=
        CountReplicationBytes(row_count, ring_width))
      continue;
    Operation conversion = operations[operations[value].operands[0]];
    conversion.sharing = {Sharing::Form::kPairwise};
    for (const ValueId product : products)
      std::ranges::replace(operations[product].operands, value, static_cast<ValueId>(operations.size()));
    operations.push_back(std::move(conversion));
    has_changed = true;
  }
  return has_changed;
}

}  // namespace tercet
