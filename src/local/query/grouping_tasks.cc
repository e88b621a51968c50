#include "local/query/grouping_tasks.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/files.h"
#include "local/query/grouping_partition.h"
#include "local/task_database.h"

namespace tercet {
namespace {

// The rows that one source task reads. Each task writes one file per target partition.
constexpr size_t kSourceTaskRows = size_t{512} << 10;
// The tasks of each layout have their own LocalTask::kind, above those of the stages.
constexpr size_t kFirstTaskKind = size_t{1} << 32;
constexpr const char* kSubpartitionSection = "subpartition";

// Reads the parts of consecutive partitions. Outputs the file of each, then the subpartitions for each target
// partition.
void RunSourceTask(const BatchPlan& plan, const OwnerGrouping& grouping, const LocalTaskFiles& files,
                   const std::stop_token& stop_token) {
  std::vector<Bundle> subpartitions(plan.layouts[grouping.target].shape.partition_count);
  size_t output = 0;
  for (auto path = files.inputs.begin(); path != files.inputs.end();) {
    ThrowIfStopped(stop_token);
    std::vector<LayoutPartition> parts;
    while (parts.size() < grouping.parts.size()) parts.emplace_back(plan, *path++);
    GroupingSource source = BuildGroupingSource(plan, grouping, parts);
    WriteBundle(GetOutputPath(files.output_directory, output++), source.bundle);
    for (size_t target = 0; target < subpartitions.size(); ++target)
      subpartitions[target].emplace(kSubpartitionSection, std::move(source.subpartitions[target]));
  }
  for (const Bundle& bundle : subpartitions)
    WriteBundle(GetOutputPath(files.output_directory, output++), bundle);
}

void RunTargetTask(const BatchPlan& plan, const std::vector<const OwnerGrouping*>& groupings,
                   const LocalTaskFiles& files, const std::stop_token& stop_token) {
  std::vector<Bundle> bundles;
  for (const auto& path : files.inputs) {
    ThrowIfStopped(stop_token);
    bundles.push_back(ReadBundle(path));
  }
  std::vector<std::string_view> subpartitions;
  for (const Bundle& bundle : bundles) {
    for (const auto& [name, subpartition] : bundle) subpartitions.emplace_back(subpartition);
  }
  WriteBundle(GetOutputPath(files.output_directory, 0), BuildGroupingTarget(plan, groupings, subpartitions));
}

}  // namespace

std::set<size_t> FindOwnerGroupings(const BatchPlan& plan, const std::vector<size_t>& input_ids,
                                    const std::string& owner) {
  std::set<size_t> targets;
  for (const size_t input_id : input_ids) {
    const auto* input = std::get_if<GroupingInput>(&plan.inputs.at(input_id));
    if (input != nullptr && GetSupplier(plan, input_id) == owner)
      targets.insert(plan.owner_groupings[input->grouping].target);
  }
  std::set<size_t> groupings;
  for (size_t index = 0; index < plan.owner_groupings.size(); ++index) {
    if (targets.contains(plan.owner_groupings[index].target)) groupings.insert(index);
  }
  return groupings;
}

GroupingTasks::GroupingTasks(const BatchPlan& plan, const std::set<size_t>& groupings,
                             const PartitionOutputs& get_partition_output, std::vector<LocalTask>& tasks)
    : plan_(&plan) {
  std::map<size_t, std::vector<const OwnerGrouping*>> groupings_by_target;
  for (const size_t index : groupings)
    groupings_by_target[plan.owner_groupings[index].target].push_back(&plan.owner_groupings[index]);
  for (const auto& [target, sources] : groupings_by_target) {
    std::vector<LocalTask> targets(plan.layouts[target].shape.partition_count,
                                   {.output_count = 1, .kind = kFirstTaskKind + target});
    for (const OwnerGrouping* source : sources) AddSourceTasks(*source, get_partition_output, tasks, targets);
    for (size_t partition = 0; partition < targets.size(); ++partition) {
      targets[partition].name = fmt::format("group {}.{}", target, partition);
      outputs_[target].push_back({tasks.size(), 0});
      definitions_[tasks.size()] = {sources, true};
      tasks.push_back(std::move(targets[partition]));
    }
  }
}

void GroupingTasks::AddSourceTasks(const OwnerGrouping& grouping,
                                   const PartitionOutputs& get_partition_output,
                                   std::vector<LocalTask>& tasks, std::vector<LocalTask>& targets) {
  const Shape shape = plan_->layouts[grouping.source].shape;
  const size_t partitions_per_task = std::max<size_t>(kSourceTaskRows / shape.row_count, 1);
  for (size_t first = 0; first < shape.partition_count; first += partitions_per_task) {
    LocalTask task{.name = fmt::format("group {}.{}", grouping.source, first / partitions_per_task),
                   .kind = kFirstTaskKind + grouping.source};
    const size_t end = std::min(first + partitions_per_task, shape.partition_count);
    for (size_t partition = first; partition < end; ++partition) {
      for (const OwnerGrouping::Part& part : grouping.parts)
        task.inputs.push_back(get_partition_output(part.layout, partition));
      outputs_[grouping.source].push_back({tasks.size(), task.output_count++});
    }
    for (LocalTask& target : targets) target.inputs.push_back({tasks.size(), task.output_count++});
    definitions_[tasks.size()] = {{&grouping}, false};
    tasks.push_back(std::move(task));
  }
}

void GroupingTasks::RunTask(size_t task, const LocalTaskFiles& files,
                            const std::stop_token& stop_token) const {
  const Definition& definition = definitions_.at(task);
  GetSystemFileSystem().CreateDirectories(files.output_directory);
  if (definition.is_target) {
    RunTargetTask(*plan_, definition.groupings, files, stop_token);
  } else {
    RunSourceTask(*plan_, *definition.groupings.front(), files, stop_token);
  }
}

}  // namespace tercet
