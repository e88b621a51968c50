#include <algorithm>
#include <functional>
#include <map>

#include "mpc/input_sharing.h"
#include "mpc/planning/plan_program.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// The links of a stage with less traffic are not its bottleneck.
constexpr uint64_t kMinimumStageBytes = uint64_t{4} << 20;
// An operation with less than this fraction of a task's traffic keeps its roles.
constexpr uint64_t kMinimumShare = 4096;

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

class LinkBalancer {
 public:
  LinkBalancer(Program& program, const Stage& stage)
      : program_(program), stage_(stage), loads_(ComputeStageCost(program, stage).link_bytes) {}

  // Chooses, for each class of partitions, the role shift of `value`, and its pair if it has a `reshare`.
  void ReassignRoles(ValueId value, std::optional<ValueId> reshare) {
    if (!IsSignificant(value)) return;
    Operation& operation = program_.operations[value];
    for (size_t partition = 0; partition < std::min(stage_.partition_count, PairRotation::kPeriod);
         ++partition) {
      const auto declare = [&] {
        const uint64_t count = PairRotation::CountEqualRoles(partition, stage_.partition_count);
        ProtocolCost cost;
        cost.AddCost(Declare(value, partition), count);
        if (reshare) cost.AddCost(Declare(*reshare, partition), count);
        return cost;
      };
      VisitLinks(loads_, declare(), [](uint64_t& load, uint64_t bytes) { load -= bytes; });
      if (reshare) ChooseOption(operation.sharing.rotation.pairs[partition], kPartyCount, declare);
      ChooseOption(operation.role_shifts[partition], PairRotation::kPeriod, declare);
      VisitLinks(loads_, declare(), [](uint64_t& load, uint64_t bytes) { load += bytes; });
    }
  }

  // Gives the circuit `value` the hub, or none, that leaves the least sum of squared loads.
  void ChooseHub(ValueId value) {
    if (!IsSignificant(value)) return;
    std::optional<int>& hub = std::get<operation::EvaluateCircuit>(program_.operations[value].parameters).hub;
    const auto declare = [&] {
      ProtocolCost cost;
      for (size_t partition = 0; partition < std::min(stage_.partition_count, PairRotation::kPeriod);
           ++partition)
        cost.AddCost(Declare(value, partition),
                     PairRotation::CountEqualRoles(partition, stage_.partition_count));
      return cost;
    };
    VisitLinks(loads_, declare(), [](uint64_t& load, uint64_t bytes) { load -= bytes; });
    uint8_t option = 0;
    const auto get_hub = [&] { return option == 0 ? std::nullopt : std::optional(option - 1); };
    ChooseOption(option, kPartyCount + 1, [&] {
      hub = get_hub();
      return declare();
    });
    hub = get_hub();
    VisitLinks(loads_, declare(), [](uint64_t& load, uint64_t bytes) { load += bytes; });
  }

  const LinkBytes& GetLoads() const { return loads_; }

 private:
  ProtocolCost Declare(ValueId value, size_t partition) const {
    const Operation& operation = program_.operations[value];
    return operation.Is<operation::Input>() ? DeclareInput(operation, partition)
                                            : DeclareOperation(program_.operations, {value, partition});
  }

  bool IsSignificant(ValueId value) const {
    return Declare(value, 0).GetTotalBytes() * kMinimumShare >= stage_.task_bytes;
  }

  // Chooses the first option that adds the least to the sum of the squared loads.
  void ChooseOption(uint8_t& option, size_t option_count, const std::function<ProtocolCost()>& declare) {
    std::vector<unsigned __int128> increases(option_count);
    for (option = 0; option < option_count; ++option) {
      VisitLinks(loads_, declare(), [&](uint64_t load, uint64_t bytes) {
        increases[option] += static_cast<unsigned __int128>(2 * load + bytes) * bytes;
      });
    }
    option = std::ranges::min_element(increases) - increases.begin();
  }

  Program& program_;
  const Stage& stage_;
  LinkBytes loads_;
};

}  // namespace

void BalanceLinks(Program& program, Stage& stage) {
  uint64_t task_bytes = stage.task_bytes;
  for (const StageInput& input : stage.inputs) {
    if (input.source == StageInput::Source::kSupplier)
      task_bytes += DeclareInput(program.operations[input.value], 0).GetTotalBytes();
  }
  if (task_bytes * stage.partition_count < kMinimumStageBytes) return;
  LinkBalancer balancer(program, stage);
  const std::map<ValueId, ValueId> reshares = FindFreeConversions(program, stage);
  std::vector<bool> is_computed_elsewhere(stage.operations.size());
  for (const StageInput& input : stage.inputs)
    is_computed_elsewhere[FindOperationIndex(stage, input.value)] =
        input.source != StageInput::Source::kSupplier;
  for (size_t index = 0; index < stage.operations.size(); ++index) {
    const ValueId value = stage.operations[index];
    const Operation& operation = program.operations[value];
    // Sorts, and circuits without a hub, load all links evenly.
    if (is_computed_elsewhere[index] || operation.Is<operation::EvaluateCircuit>() ||
        operation.Is<operation::Sort>())
      continue;
    const auto reshare = reshares.find(value);
    balancer.ReassignRoles(value, reshare == reshares.end() ? std::nullopt : std::optional(reshare->second));
  }
  for (size_t index = 0; index < stage.operations.size(); ++index) {
    const ValueId value = stage.operations[index];
    if (!is_computed_elsewhere[index] && program.operations[value].Is<operation::EvaluateCircuit>())
      balancer.ChooseHub(value);
  }
  stage.link_bytes = balancer.GetLoads();
}

}  // namespace tercet
