#include "tests/local/support/batch_inputs.h"

#include "local/job_runner.h"

namespace tercet {

std::vector<size_t> GetInputIds(const Program& program) {
  std::vector<size_t> input_ids;
  for (const Stage& stage : program.stages) {
    for (const StageInput& input : stage.inputs) {
      if (input.source == StageInput::Source::kSupplier) input_ids.push_back(input.input_id);
    }
  }
  return input_ids;
}

BatchInputs::BatchInputs(const TestFederation& federation, const BatchPlan& plan)
    : BatchInputs(federation, plan, GetInputIds(plan.program),
                  {.worker_count = federation.GetWorkerCount(), .min_prioritized_rows = 320}) {}

BatchInputs::BatchInputs(const TestFederation& federation, const BatchPlan& plan,
                         const std::vector<size_t>& input_ids, const QueryJobOptions& options)
    : plan_(plan) {
  for (const auto& [owner, organization] : federation.GetCatalog().federation.organizations) {
    const QueryJob job(plan, input_ids, federation.GetCatalog(), owner, federation.GetSnapshots(owner),
                       options);
    const TemporaryDirectory directory;
    RunJob(job, &federation.GetStore(), directory.GetPath(), federation.GetThreadCount());
    for (const size_t layout : job.GetLayouts()) {
      for (size_t partition = 0; partition < plan.layouts[layout].shape.partition_count; ++partition) {
        layouts_[layout].emplace_back(
            plan, GetJobOutputPath(directory.GetPath(), job.GetPartitionOutput(layout, partition)));
      }
    }
  }
  for (const size_t input_id : input_ids) {
    const auto* input = std::get_if<IndexInput>(&plan.inputs[input_id]);
    if (input && !indexes_.contains(input->index)) ComputeIndex(input->index);
  }
}

void BatchInputs::ComputeIndex(size_t index) {
  const auto& parts = plan_.hybrid_indexes[index].parts;
  for (size_t partition = 0; partition < layouts_.at(parts.at(0).layout).size(); ++partition) {
    std::vector<std::vector<ClearColumn>> keys;
    keys.reserve(parts.size());
    for (size_t part = 0; part < parts.size(); ++part) {
      keys.push_back(layouts_.at(parts[part].layout).at(partition).GetKeyColumns(index, part));
    }
    indexes_[index].push_back(ComputeClearIndex(keys));
  }
}

ClearColumn BatchInputs::GetInput(size_t input_id, size_t partition, size_t bit_width) const {
  const InputSource& source = plan_.inputs.at(input_id);
  if (const auto* input = std::get_if<IndexInput>(&source)) {
    const ClearIndex& index = indexes_.at(input->index).at(partition);
    if (input->kind == IndexInput::Kind::kKey) return index.keys.at(input->part).at(input->column);
    if (input->kind == IndexInput::Kind::kSort) return index.sort;
    if (input->kind == IndexInput::Kind::kIsGroupEnd) return index.is_group_end;
    if (input->kind == IndexInput::Kind::kCompaction) return index.compaction;
    const TileRouting routing = RouteIndexTiles(index, input->first_rows, input->tile_layout);
    const Permutation sources =
        InvertPermutation(input->kind == IndexInput::Kind::kSlotRouting ? routing.slot_destinations
                                                                        : routing.product_destinations);
    return {sources.size(), GetIndexBitWidth(sources.size()), {sources.begin(), sources.end()}};
  }
  return layouts_.at(GetInputLayout(source)).at(partition).GetInput(input_id, bit_width);
}

InputProvider BatchInputs::GetProvider() const {
  return [this](size_t input_id, size_t partition, const Operation& input) {
    return GetInput(input_id, partition, input.bit_width);
  };
}

}  // namespace tercet
