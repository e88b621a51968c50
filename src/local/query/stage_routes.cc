#include "local/query/stage_routes.h"

#include <numeric>

#include "local/query/key_partitioning.h"

namespace tercet {
namespace {

IndexRange GetReceivingTasks(const LocalStage& receiver, size_t sending_stage, size_t bucket,
                             size_t bucket_count) {
  if (receiver.layouts.empty() || !receiver.clustered_senders.contains(sending_stage))
    return {0, receiver.task_count};
  const IndexRange partitions = GetBucketPartitions(bucket, bucket_count, receiver.partition_count);
  const size_t first = GetAssemblyTask(receiver, partitions.first);
  return {first, GetAssemblyTask(receiver, partitions.first + partitions.count - 1) + 1 - first};
}

}  // namespace

std::vector<Route> ListRoutes(const StagePlan& plan, size_t stage, size_t task) {
  std::vector<Route> routes;
  size_t output_count = 0;
  for (size_t receiver = stage + 1; receiver < plan.stages.size(); ++receiver) {
    if (!plan.stages[receiver].sending_stages.contains(stage)) continue;
    const IndexRange tasks =
        GetReceivingTasks(plan.stages[receiver], stage, task, plan.stages[stage].task_count);
    routes.push_back({receiver, tasks, output_count});
    output_count += tasks.count;
  }
  return routes;
}

// A SQL task's index is its rows' hash modulo the task count.
bool CanSendRows(const StagePlan& plan, size_t stage, size_t task, const LocalStage& receiver,
                 size_t receiving_task) {
  if (!receiver.layouts.empty() || !receiver.clustered_senders.contains(stage)) return true;
  const size_t modulus = std::gcd(plan.stages[stage].task_count, receiver.task_count);
  return task % modulus == receiving_task % modulus;
}

IndexRange GetAssembledPartitions(const LocalStage& stage, size_t task) {
  const auto get_first_partition = [&](size_t index) {
    return (index * stage.partition_count + stage.task_count - 1) / stage.task_count;
  };
  return {get_first_partition(task), get_first_partition(task + 1) - get_first_partition(task)};
}

size_t GetAssemblyTask(const LocalStage& stage, size_t partition) {
  return partition * stage.task_count / stage.partition_count;
}

}  // namespace tercet
