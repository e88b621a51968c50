#include "mpc/program.h"

#include <unordered_map>

#include "common/crypto.h"
#include "common/encoding.h"
#include "mpc/circuit_schedule.h"
#include "mpc/input_sharing.h"
#include "mpc/operation_encoding.h"
#include "mpc/protocols/dispatch.h"

namespace tercet {
namespace {

// Changes whenever the same Program would lead to different messages.
constexpr uint64_t kProtocolVersion = 3;

// Adds `count` partitions that have the same roles as `partition`.
void AddStageTraffic(const Program& program, const Stage& stage, size_t partition, uint64_t count,
                     ProtocolCost& links, uint64_t& external_bytes, uint64_t& input_bytes) {
  std::vector<bool> is_input(stage.operations.size());
  for (const StageInput& input : stage.inputs) {
    is_input[FindOperationIndex(stage, input.value)] = true;
    if (input.source != StageInput::Source::kSupplier) continue;
    const Operation& definition = program.operations[input.value];
    const std::optional<int> supplier = std::get<operation::Input>(definition.parameters).supplier_party;
    links.AddCost(DeclareInput(definition, partition), count);
    for (int party = 0; party < kPartyCount; ++party) {
      const uint64_t size = party == supplier ? 0 : count * GetInputMessageSize(definition, partition, party);
      input_bytes += size;
      external_bytes += supplier ? 0 : size;
    }
  }
  for (size_t i = 0; i < stage.operations.size(); ++i) {
    if (!is_input[i])
      links.AddCost(DeclareOperation(program.operations, {stage.operations[i], partition}), count);
  }
}

uint64_t CountRounds(const Program& program) {
  std::vector<uint64_t> end_rounds;
  uint64_t round_count = 0;
  for (const Stage& stage : program.stages) {
    uint64_t start_round = 0;
    for (const StageInput& input : stage.inputs) {
      if (input.source == StageInput::Source::kSupplier) continue;
      start_round = std::max(start_round, end_rounds[input.source_stage]);
    }
    round_count = std::max(round_count, end_rounds.emplace_back(start_round + stage.round_count));
  }
  return round_count;
}

void EncodeNumbers(std::string& output, std::span<const uint32_t> numbers) {
  AppendVarint(output, numbers.size());
  output.append(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes());
}

void EncodeCircuit(std::string& output, const Circuit& circuit) {
  std::vector<uint32_t> numbers = {static_cast<uint32_t>(circuit.input_count)};
  for (const Circuit::Gate& gate : circuit.gates) {
    numbers.push_back(2 * gate.left + (gate.is_and ? 1 : 0));
    numbers.push_back(gate.right);
  }
  EncodeNumbers(output, numbers);
  EncodeNumbers(output, circuit.outputs);
}

}  // namespace

size_t FindOperationIndex(const Stage& stage, ValueId value) {
  return std::ranges::lower_bound(stage.operations, value) - stage.operations.begin();
}

ProgramCost ComputeStageCost(const Program& program, const Stage& stage) {
  ProgramCost cost;
  ProtocolCost links;
  for (size_t partition = 0; partition < std::min(stage.partition_count, PairRotation::kPeriod);
       ++partition) {
    const uint64_t count = PairRotation::CountEqualRoles(partition, stage.partition_count);
    AddStageTraffic(program, stage, partition, count, links, cost.total_bytes, cost.input_bytes);
  }
  cost.link_bytes = links.link_bytes;
  cost.total_bytes += links.GetTotalBytes();
  return cost;
}

ProgramCost ComputeProgramCost(const Program& program) {
  ProgramCost cost{.round_count = CountRounds(program)};
  ProtocolCost links;
  for (const Stage& stage : program.stages) {
    const ProgramCost stage_cost = ComputeStageCost(program, stage);
    links.AddCost({stage_cost.link_bytes});
    cost.input_bytes += stage_cost.input_bytes;
    cost.total_bytes += stage_cost.total_bytes;
  }
  cost.link_bytes = links.link_bytes;
  for (const ValueId input : ListInputs(program)) {
    cost.input_row_count += program.operations[input].shape.GetTotalRowCount();
  }
  return cost;
}

std::vector<uint64_t> ComputeLabelBytes(const Program& program, size_t label_count) {
  std::vector<uint32_t> labels;
  labels.reserve(program.operations.size());
  for (const Operation& operation : program.operations)
    labels.push_back(operation.label != 0 || operation.operands.empty() ? operation.label
                                                                        : labels[operation.operands.back()]);
  std::vector<uint64_t> bytes(label_count);
  for (const Stage& stage : program.stages) {
    std::unordered_map<ValueId, StageInput> inputs;
    for (const StageInput& input : stage.inputs) inputs[input.value] = input;
    for (const ValueId value : stage.operations) {
      Stage part{.partition_count = stage.partition_count, .operations = {value}};
      if (inputs.contains(value)) part.inputs = {inputs.at(value)};
      bytes.at(labels[value]) += ComputeStageCost(program, part).total_bytes;
    }
  }
  return bytes;
}

std::vector<ValueId> ListInputs(const Program& program) {
  std::vector<ValueId> inputs;
  for (ValueId value = 0; value < program.operations.size(); ++value) {
    if (program.operations[value].Is<operation::Input>()) inputs.push_back(value);
  }
  return inputs;
}

std::string HashProgram(const Program& program) {
  std::string encoding;
  Sha256 circuit_digest;
  std::unordered_map<const CircuitSchedule*, uint64_t> circuit_numbers;
  const CircuitNumbering number_circuit = [&](const CircuitSchedule& schedule) {
    const auto [entry, is_new] = circuit_numbers.try_emplace(&schedule, circuit_numbers.size());
    if (is_new) {
      std::string circuit_encoding;
      EncodeCircuit(circuit_encoding, schedule.GetCircuit());
      circuit_digest.Update(circuit_encoding);
    }
    return entry->second;
  };
  for (const size_t number : {kProtocolVersion, program.operations.size(), program.stages.size()}) {
    AppendVarint(encoding, number);
  }
  for (const Operation& operation : program.operations) EncodeOperation(encoding, operation, number_circuit);
  for (const Stage& stage : program.stages) {
    EncodeNumbers(encoding, stage.operations);
    EncodeNumbers(encoding, stage.exports);
  }
  for (const ProgramOutput& output : program.outputs) AppendVarint(encoding, output.value);
  return ComputeSha256Hex(encoding + circuit_digest.Finish());
}

}  // namespace tercet
