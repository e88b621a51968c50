// The local stage of a batch at one owner: from snapshot segments to one file per partition of each layout.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog.h"
#include "local/job.h"
#include "local/snapshot/snapshot.h"
#include "mpc/clear_column.h"
#include "plan/batch_plan.h"

namespace tercet {

// These affect cost only, but every process of the owner must use the same values for one batch.
struct QueryJobOptions {
  size_t worker_count = 1;
  bool use_clustering = true;  // false: exchange rows between tasks even if the segments are clustered
  bool share_scans = true;     // false: scan once per aggregation
  uint64_t min_slice_rows = 512 << 10;        // of a task that scans a part of a segment
  uint64_t min_prioritized_rows = 4 << 20;    // with fewer rows at the owner, all layouts share their tasks
  uint64_t memory_budget_bytes = UINT64_MAX;  // the smallest of the owner's workers
};

// A data-dependent error never fails a task: in the partitions that depend on the task, it zeroes the inputs
// of the relations that cause it and sets its class in their ErrorInputs (I6). Its text goes to this
// process's log.
class QueryJob : public LocalJob {
 public:
  // Computes those of the inputs `input_ids` that are a ColumnInput or ErrorInput of `owner`, and the key
  // columns of the owner's parts of each HybridIndex that an IndexInput among them refers to. `snapshots`
  // has, by table, the pinned snapshot of each table of `owner` and of each large public table that these
  // read. `plan` must outlive the job.
  QueryJob(const BatchPlan& plan, const std::vector<size_t>& input_ids, const Catalog& catalog,
           const std::string& owner, std::map<std::string, Snapshot> snapshots,
           const QueryJobOptions& options = {});
  ~QueryJob() override;

  const std::vector<LocalTask>& GetTasks() const override;
  void RunTask(size_t task, const LocalTaskFiles& files, std::stop_token stop_token) const override;

  // The indexes in BatchPlan::layouts that the job computes, ascending.
  std::vector<size_t> GetLayouts() const;
  // The file from which LayoutPartition reads that partition. Its task produces a range of partitions;
  // tasks of lower partitions come first.
  LocalOutput GetPartitionOutput(size_t layout, size_t partition) const;

 private:
  struct State;
  std::unique_ptr<const Catalog> catalog_;
  std::unique_ptr<const State> state_;
};

}  // namespace tercet
