#include <algorithm>
#include <map>

#include "mpc/planning/plan_program.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// The links of a stage with less traffic are not its bottleneck.
constexpr uint64_t kMinimumStageBytes = uint64_t{4} << 20;

// Each conversion whose only consumer replicates it, with that consumer. Its pairs affect nothing else.
std::map<ValueId, ValueId> FindFreeConversions(const Program& program, const Stage& stage) {
  std::map<ValueId, ValueId> reshares;
  std::vector<ValueId> constrained;
  for (const ValueId value : stage.operations) {
    const Operation& consumer = program.operations[value];
    for (const ValueId operand : consumer.operands) {
      const Operation& source = program.operations[operand];
      if (!source.Is<operation::ToArithmetic>() || source.sharing.IsOneParty() ||
          !std::ranges::binary_search(stage.operations, operand))
        continue;
      if (consumer.Is<operation::Reshare>() && consumer.sharing.IsReplicated()) {
        reshares[operand] = value;
      } else {
        constrained.push_back(operand);
      }
    }
  }
  for (const ValueId conversion : constrained) reshares.erase(conversion);
  return reshares;
}

// Visits each link's load together with the bytes that `cost` sends on it.
template <typename Visit>
void VisitLinks(LinkBytes& loads, const ProtocolCost& cost, Visit visit) {
  for (int sender = 0; sender < kPartyCount; ++sender) {
    for (int receiver = 0; receiver < kPartyCount; ++receiver)
      visit(loads[sender][receiver], cost.link_bytes[sender][receiver]);
  }
}

// Gives the conversion, in the partitions with the roles of `partition`, the pair with the least loaded
// links.
void ReassignPair(Program& program, ValueId conversion, ValueId reshare, size_t partition, LinkBytes& loads) {
  Operation& operation = program.operations[conversion];
  uint8_t& pair = operation.sharing.rotation.pairs[partition];
  const uint8_t old_pair = pair;
  std::array<ProtocolCost, kPartyCount> costs;
  for (pair = 0; pair < kPartyCount; ++pair) {
    for (const ValueId value : {conversion, reshare}) {
      costs[pair].AddCost(DeclareOperation(program.operations, {value, partition}),
                          PairRotation::CountEqualRoles(partition, operation.shape.partition_count));
    }
  }
  VisitLinks(loads, costs[old_pair], [](uint64_t& load, uint64_t bytes) { load -= bytes; });
  // The three costs have equal totals, so the least overlap with the loads gives the least sum of squares.
  const auto compute_overlap = [&](const ProtocolCost& cost) {
    unsigned __int128 overlap = 0;
    VisitLinks(loads, cost, [&](uint64_t load, uint64_t bytes) {
      overlap += static_cast<unsigned __int128>(load) * bytes;
    });
    return overlap;
  };
  pair = std::ranges::min_element(costs, {}, compute_overlap) - costs.begin();
  VisitLinks(loads, costs[pair], [](uint64_t& load, uint64_t bytes) { load += bytes; });
}

}  // namespace

void BalanceLinks(Program& program, const Stage& stage) {
  if (stage.task_bytes * stage.partition_count < kMinimumStageBytes) return;
  LinkBytes loads = ComputeStageCost(program, stage).link_bytes;
  for (const auto& [conversion, reshare] : FindFreeConversions(program, stage)) {
    for (size_t partition = 0; partition < std::min(stage.partition_count, PairRotation::kPeriod);
         ++partition) {
      ReassignPair(program, conversion, reshare, partition, loads);
    }
  }
}

}  // namespace tercet
