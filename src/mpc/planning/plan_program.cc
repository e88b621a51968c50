#include "mpc/planning/plan_program.h"

#include <algorithm>
#include <ranges>

#include "mpc/protocols/conversion.h"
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
    // Re-randomizes the output (I5).
    graph.outputs.push_back(graph.operations.size());
    graph.operations.push_back({operation::Reshare{},
                                {new_ids[output]},
                                ShareKind::kBoolean,
                                operations[output].shape,
                                operations[output].bit_width});
  }
  return graph;
}

// Gives each arithmetic value the widest ring that a consumer needs.
void AssignRingWidths(std::vector<Operation>& operations) {
  for (Operation& operation : operations) {
    if (operation.kind == ShareKind::kArithmetic) operation.bit_width = 1;
  }
  for (const Operation& consumer : std::views::reverse(operations)) {
    const size_t demand = consumer.Is<operation::Addends>() ? consumer.bit_width / 2 : consumer.bit_width;
    for (const ValueId value : consumer.operands) {
      Operation& operand = operations[value];
      if (operand.kind == ShareKind::kArithmetic) operand.bit_width = std::max(operand.bit_width, demand);
    }
  }
}

void AssignConversionAdders(std::vector<Operation>& operations) {
  for (Operation& operation : operations) {
    if (auto* conversion = std::get_if<operation::ToArithmetic>(&operation.parameters)) {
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

Program PlanProgram(std::span<const Operation> operations, const std::vector<ValueId>& outputs) {
  OperationGraph graph = ExtractGraph(operations, outputs);
  AssignRingWidths(graph.operations);
  AssignFactorPairs(graph.operations);
  graph = AssignSharings(std::move(graph));
  AssignRingWidths(graph.operations);  // of the new Reshare operations
  AssignConversionAdders(graph.operations);
  Program program = CutStages(std::move(graph));
  for (Stage& stage : program.stages) EstimateStage(program, stage);
  return program;
}

}  // namespace tercet
