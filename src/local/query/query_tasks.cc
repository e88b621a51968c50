#include "local/query/query_tasks.h"

#include <algorithm>
#include <format>
#include <tuple>

#include "local/query/stage_routes.h"

namespace tercet {
namespace {

constexpr size_t kUnlisted = SIZE_MAX;

class TaskLister {
 public:
  explicit TaskLister(const StagePlan& plan) : plan_(plan) {
    for (const LocalStage& stage : plan.stages) {
      result_.indexes.emplace_back(stage.task_count, kUnlisted);
      senders_.emplace_back(stage.task_count);
    }
    for (size_t stage = 0; stage < plan.stages.size(); ++stage) {
      for (size_t task = 0; task < plan.stages[stage].task_count; ++task) AddSender({stage, task});
    }
  }

  // Lists the task after those that it depends on, unless it is listed already. Returns its index.
  size_t AddTask(TaskPosition position) {
    size_t& index = result_.indexes[position.stage][position.task];
    if (index != kUnlisted) return index;
    LocalTask task = DescribeTask(position);
    for (const auto& [sender, output] : senders_[position.stage][position.task]) {
      task.inputs.push_back({AddTask(sender), output});
    }
    index = result_.tasks.size();
    result_.tasks.push_back(std::move(task));
    result_.positions.push_back(position);
    return index;
  }

  QueryTasks TakeResult() { return std::move(result_); }

 private:
  struct Sender {
    TaskPosition position;
    size_t output = 0;
  };

  void AddSender(TaskPosition position) {
    for (const Route& route : ListRoutes(plan_, position.stage, position.task)) {
      for (size_t i = 0; i < route.tasks.count; ++i) {
        senders_[route.stage][route.tasks.first + i].push_back({position, route.first_output + i});
      }
    }
  }

  LocalTask DescribeTask(TaskPosition position) const {
    const LocalStage& stage = plan_.stages[position.stage];
    LocalTask task{.name = std::format("{} {}.{}", stage.layouts.empty() ? "sql" : "assemble", position.stage,
                                       position.task)};
    for (const std::string& table : stage.segment_tables) {
      task.segments.push_back(plan_.data.snapshots.at(table).segments[position.task].id);
    }
    for (const Route& route : ListRoutes(plan_, position.stage, position.task))
      task.output_count += route.tasks.count;
    if (!stage.layouts.empty())
      task.output_count = stage.layouts.size() * GetAssembledPartitions(stage, position.task).count;
    return task;
  }

  const StagePlan& plan_;
  std::vector<std::vector<std::vector<Sender>>> senders_;  // by stage, then task
  QueryTasks result_;
};

std::vector<TaskPosition> OrderAssemblyTasks(const StagePlan& plan) {
  std::vector<TaskPosition> positions;
  for (size_t stage = 0; stage < plan.stages.size(); ++stage) {
    if (plan.stages[stage].layouts.empty()) continue;
    for (size_t task = 0; task < plan.stages[stage].task_count; ++task) positions.push_back({stage, task});
  }
  std::ranges::stable_sort(positions, {}, [&](TaskPosition position) {
    const LocalStage& stage = plan.stages[position.stage];
    // Of the stages that wait for a whole scan, one of a single task is the start of a chain of rounds.
    return std::tuple(stage.clustered_senders.empty(), stage.task_count > 1,
                      static_cast<double>(position.task) / static_cast<double>(stage.task_count));
  });
  return positions;
}

}  // namespace

QueryTasks ListQueryTasks(const StagePlan& plan) {
  TaskLister lister(plan);
  for (const TaskPosition position : OrderAssemblyTasks(plan)) lister.AddTask(position);
  return lister.TakeResult();
}

}  // namespace tercet
