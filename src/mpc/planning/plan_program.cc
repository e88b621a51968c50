#include "mpc/planning/plan_program.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "mpc/circuit_schedule.h"
#include "mpc/planning/converted_bits.h"
#include "mpc/planning/shared_comparisons.h"
#include "mpc/protocols/conversion.h"
#include "mpc/protocols/dispatch.h"
#include "mpc/task_scheduler.h"

namespace tercet {
namespace {

// Copies what `outputs` depend on in depth-first postorder, in which few values are live at a time.
OperationGraph ExtractGraph(std::span<const Operation> operations, const std::vector<ValueId>& outputs) {
  constexpr ValueId kUnvisited = UINT32_MAX;
  OperationGraph graph;
  std::vector<ValueId> new_ids(operations.size(), kUnvisited);
  std::vector<std::pair<ValueId, size_t>> stack;  // an operation and its next operand
  for (const ValueId output : outputs) {
    if (new_ids[output] == kUnvisited) stack.emplace_back(output, 0);
    while (!stack.empty()) {
      auto& [value, next_operand] = stack.back();
      if (next_operand < operations[value].operands.size()) {
        const ValueId operand = operations[value].operands[next_operand++];
        if (new_ids[operand] == kUnvisited) stack.emplace_back(operand, 0);
        continue;
      }
      new_ids[value] = graph.operations.size();
      for (ValueId& operand : graph.operations.emplace_back(operations[value]).operands)
        operand = new_ids[operand];
      stack.pop_back();
    }
    graph.outputs.push_back(new_ids[output]);
  }
  return graph;
}

// Re-randomizes each output (I5).
void ReshareOutputs(OperationGraph& graph) {
  for (ValueId& output : graph.outputs) {
    const Operation& source = graph.operations[output];
    Operation reshare{operation::Reshare{}, {output}, source.kind, source.shape, source.bit_width};
    output = graph.operations.size();
    graph.operations.push_back(std::move(reshare));
  }
}

// The top bits of operand `index` that its coefficient shifts out of the ring of `consumer`. Fewer than a
// byte count as none, because the evaluator copies a narrower operand.
size_t CountUnusedTopBits(const Operation& consumer, size_t index) {
  const auto* linear = std::get_if<operation::Linear>(&consumer.parameters);
  if (linear == nullptr) return 0;
  const size_t zero_count = mpz_scan1(linear->coefficients[index].get_mpz_t(), 0);
  return zero_count < CHAR_BIT ? 0 : std::min(zero_count, consumer.bit_width);
}

// Gives each arithmetic value the widest ring that a consumer needs.
void AssignRingWidths(OperationGraph& graph, const std::vector<size_t>& output_widths) {
  std::vector<Operation>& operations = graph.operations;
  for (Operation& operation : operations) {
    if (operation.kind == ShareKind::kArithmetic) operation.bit_width = 1;
  }
  for (size_t index = 0; index < output_widths.size(); ++index) {
    if (output_widths[index] > 0) operations[graph.outputs.at(index)].bit_width = output_widths[index];
  }
  for (const Operation& consumer : std::views::reverse(operations)) {
    const size_t ring_width = GetKernel(consumer).GetOperandRingWidth(consumer);
    for (size_t index = 0; index < consumer.operands.size(); ++index) {
      Operation& operand = operations[consumer.operands[index]];
      if (operand.kind == ShareKind::kArithmetic)
        operand.bit_width = std::max(operand.bit_width, ring_width - CountUnusedTopBits(consumer, index));
    }
  }
}

void AssignConversionAdders(std::vector<Operation>& operations) {
  for (Operation& operation : operations) {
    auto* conversion = std::get_if<operation::ToArithmetic>(&operation.parameters);
    if (conversion != nullptr && !operation.sharing.IsOneParty()) {
      conversion->adder = ChooseConversionAdder(operations[operation.operands[0]].bit_width, operation);
    }
  }
}

}  // namespace

std::vector<uint32_t> ComputeLevels(std::span<const Operation> operations) {
  std::vector<uint32_t> levels;
  levels.reserve(operations.size());
  for (const Operation& operation : operations) {
    uint32_t level = 0;
    for (const ValueId operand : operation.operands) level = std::max(level, levels[operand]);
    levels.push_back(level + (operation.IsCrossPartition() ? 1 : 0));
  }
  return levels;
}

Program PlanProgram(std::span<const Operation> operations, const std::vector<ValueId>& outputs,
                    const std::vector<uint32_t>& output_tiers, const std::vector<size_t>& ring_widths) {
  OperationGraph graph = ExtractGraph(operations, outputs);
  const auto rewrite = [&](bool (*pass)(std::vector<Operation>&)) {
    if (pass(graph.operations)) graph = ExtractGraph(graph.operations, graph.outputs);
  };
  rewrite(ComposePermutationChains);
  rewrite(MergeNestedMasks);
  rewrite(ShareConstantComparisons);
  if (const std::optional<OperationGraph> isolated = IsolateKnownValues(graph))
    graph = ExtractGraph(isolated->operations, isolated->outputs);
  rewrite(CountBitsByAdders);
  rewrite(MaskAdditiveShares);
  rewrite(FuseBitProducts);
  ReshareOutputs(graph);
  AssignRingWidths(graph, ring_widths);
  AssignFactorPairs(graph.operations);
  graph = AssignSharings(std::move(graph));
  AssignRingWidths(graph, ring_widths);  // of the new Reshare operations
  rewrite(ShareFactorsPairwise);
  AssignRingWidths(graph, ring_widths);
  AssignConversionAdders(graph.operations);
  Program program = CutStages(std::move(graph), output_tiers);
  ReduceInputSharings(program);
  KeepPrivatePermutations(program);
  for (Stage& stage : program.stages) {
    EstimateStage(program, stage);
    BalanceLinks(program, stage);
  }
  return program;
}

}  // namespace tercet
