#include "local/query/query_job.h"

#include <algorithm>
#include <format>
#include <numeric>

#include "common/error.h"
#include "local/query/assembly_task.h"
#include "local/query/sql_task.h"
#include "local/snapshot/segment_store.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// Otherwise the table would silently count as empty.
void CheckSnapshots(const BatchPlan& plan, const LayoutColumns& layouts, const OwnerData& data,
                    const std::string& owner) {
  for (const auto& [layout, columns] : layouts) {
    for (const size_t relation : GetLayoutRelations(plan.layouts[layout], columns)) {
      for (const PlanPtr& node : ListNodes(plan.relations.at(relation).plan)) {
        const auto* scan = node->GetIf<Scan>();
        if (!scan) continue;
        const bool is_owned =
            std::ranges::count(data.catalog.federation.tables.at(scan->table).owners, owner) > 0;
        if (is_owned != data.snapshots.contains(scan->table)) {
          FailCheck(std::format("snapshots must have table {} exactly if {} owns it", scan->table, owner));
        }
      }
    }
  }
}

// The stage's tasks, those with the most rows first, so that a hot key's segment does not finish last.
std::vector<size_t> OrderTasks(const StagePlan& plan, const LocalStage& stage) {
  std::vector<size_t> order(stage.task_count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(), [&](size_t task) {
    uint64_t row_count = 0;
    for (const std::string& table : stage.segment_tables)
      row_count += plan.data.snapshots.at(table).segments[task].row_count;
    return row_count;
  });
  return order;
}

}  // namespace

struct QueryJob::State {
  struct Position {
    size_t stage = 0;
    size_t task = 0;
  };

  StagePlan plan;
  std::vector<LocalTask> tasks;
  std::vector<Position> positions;                // parallel to tasks
  std::vector<std::vector<size_t>> task_indexes;  // the inverse: by stage, then task

  // The first partition of an assembly task, and their number.
  OutputRange GetPartitions(const LocalStage& stage, size_t task) const {
    const size_t partition_count = plan.batch.layouts[stage.layouts[0]].shape.partition_count;
    const size_t first = GetFirstPartition(task, stage.task_count, partition_count);
    return {first, GetFirstPartition(task + 1, stage.task_count, partition_count) - first};
  }

  void AddTask(Position position) {
    const LocalStage& stage = plan.stages[position.stage];
    LocalTask task{.name = std::format("{} {}.{}", stage.layouts.empty() ? "sql" : "assemble", position.stage,
                                       position.task)};
    for (const size_t sender : stage.sending_stages) {
      const size_t output = plan.stages[sender].outputs.at(position.stage).first + position.task;
      for (const size_t index : task_indexes[sender]) task.inputs.push_back({index, output});
    }
    for (const std::string& table : stage.segment_tables) {
      task.segments.push_back(plan.data.snapshots.at(table).segments[position.task].id);
    }
    for (const auto& [receiver, outputs] : stage.outputs) task.output_count += outputs.count;
    if (!stage.layouts.empty())
      task.output_count = stage.layouts.size() * GetPartitions(stage, position.task).count;
    task_indexes[position.stage][position.task] = tasks.size();
    positions.push_back(position);
    tasks.push_back(std::move(task));
  }
};

QueryJob::QueryJob(const BatchPlan& plan, const std::vector<size_t>& input_ids, const Catalog& catalog,
                   const std::string& owner, std::map<std::string, Snapshot> snapshots,
                   const QueryJobOptions& options) {
  OwnerData data{catalog, std::move(snapshots)};
  LayoutColumns layouts = FindLayoutColumns(plan, input_ids, owner);
  CheckSnapshots(plan, layouts, data, owner);
  auto state = std::make_unique<State>(PlanStages(plan, std::move(data), std::move(layouts), options));
  for (size_t index = 0; index < state->plan.stages.size(); ++index) {
    const LocalStage& stage = state->plan.stages[index];
    state->task_indexes.emplace_back(stage.task_count);
    for (const size_t task : OrderTasks(state->plan, stage)) state->AddTask({index, task});
  }
  state_ = std::move(state);
}

QueryJob::~QueryJob() = default;

const std::vector<LocalTask>& QueryJob::GetTasks() const { return state_->tasks; }

void QueryJob::RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const {
  const LocalTask& description = state_->tasks.at(task);
  Check(files.inputs.size() == description.inputs.size() &&
            files.segments.size() == description.segments.size(),
        "files is not parallel to the task's inputs and segments");
  for (size_t i = 0; i < files.segments.size(); ++i) {
    if (ComputeSegmentId(files.segments[i]) != description.segments[i]) {
      throw EnvironmentError(std::format("{} does not match its checksum", files.segments[i].string()));
    }
  }
  const State::Position& position = state_->positions[task];
  const LocalStage& stage = state_->plan.stages[position.stage];
  if (!stage.layouts.empty()) {
    RunAssemblyTask(state_->plan, stage, position.task, files, stop_token);
    return;
  }
  RunWithDatabase(files.output_directory, stop_token,
                  [&](TaskDatabase& database) { RunSqlTask(database, state_->plan, stage, files); });
}

std::vector<size_t> QueryJob::GetLayouts() const {
  std::vector<size_t> layouts;
  for (const auto& [layout, columns] : state_->plan.layout_columns) layouts.push_back(layout);
  return layouts;
}

LocalOutput QueryJob::GetPartitionOutput(size_t layout, size_t partition) const {
  const size_t stage_index = state_->plan.assembly_stages.at(layout);
  const LocalStage& stage = state_->plan.stages[stage_index];
  const size_t partition_count = state_->plan.batch.layouts[layout].shape.partition_count;
  Check(partition < partition_count, "partition is outside the layout");
  const size_t task = GetAssemblyTask(partition, stage.task_count, partition_count);
  const OutputRange partitions = state_->GetPartitions(stage, task);
  const size_t layout_position = std::ranges::find(stage.layouts, layout) - stage.layouts.begin();
  return {state_->task_indexes[stage_index][task],
          layout_position * partitions.count + partition - partitions.first};
}

}  // namespace tercet
