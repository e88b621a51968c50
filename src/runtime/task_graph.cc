#include "runtime/task_graph.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/error.h"
#include "mpc/input_sharing.h"

namespace tercet {
namespace {

// Large enough to amortize a message, and small enough not to delay the rounds of other tasks.
constexpr uint64_t kChunkBytes = uint64_t{1} << 20;

// The size of one party's two components of one partition.
uint64_t EstimateSerializedBytes(const Operation& value) {
  return 2 * ((value.shape.row_count * value.bit_width + 7) / 8);
}

uint64_t CountTaskLinkBytes(const Stage& stage) {
  uint64_t byte_count = 0;
  for (const auto& row : stage.link_bytes) byte_count += row[0] + row[1] + row[2];
  return std::max(stage.task_bytes, byte_count / stage.partition_count);
}

void AppendToChunks(size_t input_index, uint64_t byte_count, std::vector<InputChunk>& chunks) {
  if (chunks.empty() || chunks.back().byte_count >= kChunkBytes) chunks.emplace_back();
  chunks.back().inputs.push_back(input_index);
  chunks.back().byte_count += byte_count;
}

}  // namespace

TaskGraph::TaskGraph(std::shared_ptr<const BatchPlan> plan, std::array<std::string, kPartyCount> parties,
                     Network network)
    : plan_(std::move(plan)),
      parties_(std::move(parties)),
      network_(network),
      organizations_(parties_.begin(), parties_.end()) {
  for (const Stage& stage : plan_->program.stages) {
    const size_t index = stages_.size();
    stages_.push_back({.first_task = task_stages_.size(),
                       .task_count = stage.partition_count,
                       .memory_bytes = stage.peak_memory_bytes,
                       .task_link_bytes = CountTaskLinkBytes(stage)});
    task_stages_.insert(task_stages_.end(), stage.partition_count, index);
    // The sections of a cached stage do not depend on its consumers.
    for (size_t position = 0; stage.cache_key && position < stage.exports.size(); ++position)
      AddSectionGroup(index, {position}, 1);
    AddSupplies(index);
    AddImports(index);
  }
  AddOutputs();
  // A repair holds a checkpoint and its components.
  for (StageNode& node : stages_) node.memory_bytes = std::max(node.memory_bytes, 2 * node.checkpoint_bytes);
  constexpr double kMaxWastedSeconds = 10;
  constexpr double kMaxWastedFraction = 0.1;
  double mean_link_bytes = 0;
  for (const StageNode& node : stages_)
    mean_link_bytes +=
        static_cast<double>(node.task_count * node.task_link_bytes) / (kPartyCount * (kPartyCount - 1));
  const double link_bytes_per_second = static_cast<double>(network_.bandwidth_mbit) * 1e6 / 8;
  for (StageNode& node : stages_)
    node.max_unfinished_link_bytes =
        kMaxWastedSeconds * link_bytes_per_second + kMaxWastedFraction * mean_link_bytes;
}

void TaskGraph::AddSupplies(size_t stage) {
  StageNode& node = stages_[stage];
  const std::vector<StageInput>& inputs = plan_->program.stages[stage].inputs;

  for (size_t input_index = 0; input_index < inputs.size(); ++input_index) {
    const StageInput& input = inputs[input_index];
    if (input.source != StageInput::Source::kSupplier) continue;
    uint64_t byte_count = 0;
    for (int party = 0; party < kPartyCount; ++party) {
      byte_count += GetInputMessageSize(plan_->program.operations[input.value], 0, party);
    }
    StageSupply& supply = node.supplies[GetSupplier(*plan_, input.input_id)];
    const InputSource& source = plan_->inputs.at(input.input_id);
    if (const auto* index_input = std::get_if<IndexInput>(&source)) {
      AppendToChunks(input_index, byte_count, supply.index_chunks[index_input->index]);
      const std::vector<HybridIndex::Part>& parts = plan_->hybrid_indexes.at(index_input->index).parts;
      for (size_t part = 0; part < parts.size(); ++part) {
        StageSupply& key_supply = node.supplies[plan_->layouts.at(parts[part].layout).owner];
        key_supply.layouts.insert(parts[part].layout);
        key_supply.key_parts.insert({.index = index_input->index, .part = part});
      }
      node.supply_round_count = 2;
    } else {
      AppendToChunks(input_index, byte_count, supply.owned_chunks);
      supply.layouts.insert(GetInputLayout(source));
      node.supply_round_count = std::max<uint64_t>(node.supply_round_count, 1);
    }
  }

  for (const auto& [organization, supply] : node.supplies) organizations_.insert(organization);
}

// A whole export is stored once, whatever the number of its consumers. The subpartitions of an exchange are
// grouped by consumer, so that a task reads one section of each upstream checkpoint.
void TaskGraph::AddImports(size_t stage) {
  StageNode& node = stages_[stage];
  const std::vector<StageInput>& inputs = plan_->program.stages[stage].inputs;
  std::map<size_t, bool> reads_all_partitions;
  std::map<size_t, std::vector<size_t>> exchange_inputs;
  for (size_t input_index = 0; input_index < inputs.size(); ++input_index) {
    const StageInput& input = inputs[input_index];
    if (input.source == StageInput::Source::kSupplier) continue;
    Check(input.source_stage < stage, "the stages are not in topological order");
    reads_all_partitions[input.source_stage] |= input.source != StageInput::Source::kSamePartition;

    if (input.source == StageInput::Source::kExchange) {
      exchange_inputs[input.source_stage].push_back(input_index);
    } else {
      const size_t section = AddSectionGroup(input.source_stage, {input.export_index}, 1);
      node.imports.push_back({input.source_stage, input.source, section, {input_index}});
    }
  }
  for (auto& [source_stage, input_indexes] : exchange_inputs) {
    std::vector<size_t> exports;
    for (const size_t input_index : input_indexes) exports.push_back(inputs[input_index].export_index);
    const size_t section = AddSectionGroup(source_stage, std::move(exports), node.task_count);
    node.imports.push_back({source_stage, StageInput::Source::kExchange, section, std::move(input_indexes)});
  }
  for (const auto& [source_stage, reads_all] : reads_all_partitions) {
    node.dependencies.push_back({source_stage, reads_all});
  }
}

void TaskGraph::AddOutputs() {
  const Program& program = plan_->program;
  for (size_t query = 0; query < plan_->queries.size(); ++query) {
    if (plan_->queries[query].refusal) continue;
    const ProgramOutput& output = program.outputs.at(plan_->queries[query].output);
    stages_.at(output.stage).has_output = true;
    outputs_[query] = {.task = stages_[output.stage].first_task,
                       .section = AddSectionGroup(output.stage, {output.export_index}, 1),
                       .share_bytes = EstimateSerializedBytes(
                           program.operations[program.stages[output.stage].exports[output.export_index]])};
    const std::optional<FeedbackPlan>& feedback = plan_->queries[query].feedback;
    if (!feedback) continue;
    std::vector<std::vector<TaskSection>>& partitions = outputs_[query].feedback_sections;
    for (const size_t index : feedback->outputs) {
      const ProgramOutput& field = program.outputs.at(index);
      const size_t section = AddSectionGroup(field.stage, {field.export_index}, 1);
      partitions.resize(stages_[field.stage].task_count);
      for (TaskIndex task = stages_[field.stage].first_task; std::vector<TaskSection>& sections : partitions)
        sections.push_back({task++, section});
    }
  }
}

size_t TaskGraph::AddSectionGroup(size_t stage, std::vector<size_t> exports, size_t subpartition_count) {
  StageNode& node = stages_[stage];
  for (const SectionGroup& group : node.section_groups) {
    if (group.subpartition_count == subpartition_count && group.exports == exports)
      return group.first_section;
  }
  const Program& program = plan_->program;
  for (const size_t export_index : exports) {
    node.checkpoint_bytes +=
        EstimateSerializedBytes(program.operations[program.stages[stage].exports[export_index]]);
  }
  node.section_groups.push_back({std::move(exports), subpartition_count, node.section_count});
  node.section_count += subpartition_count;
  return node.section_groups.back().first_section;
}

int TaskGraph::FindParty(const std::string& organization) const {
  const auto party = std::ranges::find(parties_, organization);
  return party == parties_.end() ? kNoParty : static_cast<int>(party - parties_.begin());
}

std::vector<TaskIndex> TaskGraph::ListUpstreamTasks(TaskIndex task) const {
  std::vector<TaskIndex> tasks;
  for (const StageDependency& dependency : GetStage(task).dependencies) {
    const StageNode& source = stages_[dependency.stage];
    if (!dependency.reads_all_partitions) {
      tasks.push_back(source.first_task + GetPartition(task));
      continue;
    }
    for (size_t partition = 0; partition < source.task_count; ++partition) {
      tasks.push_back(source.first_task + partition);
    }
  }
  return tasks;
}

std::string TaskGraph::DescribeTask(TaskIndex task) const {
  return fmt::format("stage {}, partition {}", GetStageIndex(task), GetPartition(task));
}

std::shared_ptr<const QueryJob> CreateQueryJob(const TaskGraph& graph, const BatchSpec& spec,
                                               const std::string& organization,
                                               const QueryJobOptions& options) {
  const bool has_layouts = std::ranges::any_of(graph.GetStages(), [&](const StageNode& stage) {
    const StageSupply* supply = FindValue(stage.supplies, organization);
    return supply != nullptr && !supply->layouts.empty();
  });
  if (!has_layouts) return nullptr;
  const Program& program = graph.GetPlan().program;
  std::set<size_t> input_ids;
  for (const ValueId input : ListInputs(program)) {
    input_ids.insert(std::get<operation::Input>(program.operations[input].parameters).input_id);
  }
  Catalog catalog = spec.catalog;
  catalog.absent_owners = spec.options.absent_owners;  // for AddPublisherCopies
  return std::make_shared<const QueryJob>(graph.GetPlan(), std::vector(input_ids.begin(), input_ids.end()),
                                          catalog, organization, spec.snapshots, options);
}

}  // namespace tercet
