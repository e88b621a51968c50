// The local tasks that derive the inputs of OwnerGroupings from the partition files of their layouts.
//
// The owner repeats in cleartext the exchange that the computing parties make on shares: source tasks list
// the groups of each subpartition, and one target task per target partition merges its subpartitions.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "local/job.h"
#include "plan/batch_plan.h"

namespace tercet {

// The indexes in BatchPlan::owner_groupings to which those of `input_ids` refer that `owner` supplies,
// and those of the other groupings with the same targets.
std::set<size_t> FindOwnerGroupings(const BatchPlan& plan, const std::vector<size_t>& input_ids,
                                    const std::string& owner);

// Immutable and thread-safe.
class GroupingTasks {
 public:
  using PartitionOutputs = std::function<LocalOutput(size_t layout, size_t partition)>;

  GroupingTasks() = default;
  // Appends the tasks of `groupings` to `tasks`, of which `get_partition_output` names the partition files.
  // `plan` must outlive the object.
  GroupingTasks(const BatchPlan& plan, const std::set<size_t>& groupings,
                const PartitionOutputs& get_partition_output, std::vector<LocalTask>& tasks);

  bool HasTask(size_t task) const { return definitions_.contains(task); }
  // As LocalJob::RunTask.
  void RunTask(size_t task, const LocalTaskFiles& files, const std::stop_token& stop_token) const;
  // The file of each partition, by the groupings' source and target layouts.
  const std::map<size_t, std::vector<LocalOutput>>& GetPartitionOutputs() const { return outputs_; }

 private:
  struct Definition {
    std::vector<const OwnerGrouping*> groupings;  // of one target
    bool is_target = false;
  };

  // Adds their subpartitions to the inputs of `targets`.
  void AddSourceTasks(const OwnerGrouping& grouping, const PartitionOutputs& get_partition_output,
                      std::vector<LocalTask>& tasks, std::vector<LocalTask>& targets);

  const BatchPlan* plan_ = nullptr;
  std::map<size_t, Definition> definitions_;  // by task
  std::map<size_t, std::vector<LocalOutput>> outputs_;
};

}  // namespace tercet
