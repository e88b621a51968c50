// One organization's part in one batch: it reports to the leader what the organization holds, chooses the
// workers for the leader's runs, and turns the started runs into assignments.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "runtime/records.h"
#include "runtime/scheduling/link_load.h"
#include "runtime/scheduling/live_worker.h"
#include "runtime/scheduling/local_scheduler.h"
#include "runtime/task_graph.h"

namespace tercet {

// Does no I/O. Not thread-safe. Each pass calls ObserveWorkers, then OfferWorker for the proposals of all
// batches in the order of their tickets, then AssignRuns.
class BatchDispatcher {
 public:
  // `query_job` is null if `organization` has no local stage.
  BatchDispatcher(JobKey key, std::shared_ptr<const TaskGraph> graph, std::string organization,
                  std::shared_ptr<const QueryJob> query_job);

  // Adds the started runs to the workers' load. `schedule` is null if the leader has none for an equal plan,
  // and must stay valid during the pass.
  void ObserveWorkers(const BatchSchedule* schedule, LiveWorkers& workers, RuntimeClock::time_point now);
  // The tasks for which this computing party is to offer a worker, by ticket.
  std::map<uint64_t, TaskIndex> ListProposals() const;
  // False if no worker has the memory; no later ticket may then get an offer. Makes no offer either while
  // enough runs are in flight. Offers last for one pass, so an earlier ticket can displace them.
  bool OfferWorker(TaskIndex task, LiveWorkers& workers);
  // Notes that a proposal waits for memory.
  void ReportQueuedTask();
  BatchReport AssignRuns(LiveWorkers& workers, RuntimeClock::time_point now);

  // The checkpoint of the task's completed attempt, as of the last pass.
  std::optional<CheckpointSource> FindCompletedCheckpoint(TaskIndex task) const;
  // The round of the task's run, if this computing party has started it.
  std::optional<uint64_t> FindRound(TaskIndex task) const;

 private:
  struct HeldCheckpoint {
    WorkerId worker;
    CheckpointRecord record;
  };

  struct StartedRun {
    Participation participation;
    SecretAssignment assignment;
    std::vector<WorkerId> sources;  // the workers that it reads from
    uint64_t round = 0;
  };

  void ObserveLoading(const LiveWorkers& workers);
  void ObserveCheckpoints(LiveWorker& worker);
  void ObserveRun(TaskIndex task, StartedRun& run, LiveWorkers& workers);
  StartedRun CreateRun(TaskIndex task, const RunDirective& directive) const;
  void ReportSupply(TaskIndex task, const std::vector<LiveWorker*>& loaded_workers);

  const TaskDirective* FindDirective(TaskIndex task) const;
  // Null unless this organization holds the shares of the task's completed attempt.
  const HeldCheckpoint* FindShares(TaskIndex task) const;
  // Whether this organization holds the checkpoint that `run` is to leave.
  bool HasResult(TaskIndex task, const RunDirective& run) const;
  // By layout: the local outputs that this organization reads to supply `task`.
  std::map<size_t, LocalOutput> ListPartitionOutputs(TaskIndex task) const;
  std::string FindPreferredWorker(TaskIndex task) const;
  std::vector<LiveWorker*> ListLoadedWorkers(LiveWorkers& workers) const;
  SecretLoad EstimateLoad(TaskIndex task, const RunDirective& run, uint64_t round) const;

  const JobKey key_;
  const std::shared_ptr<const TaskGraph> graph_;
  const std::string organization_;
  const int party_;
  const std::shared_ptr<const QueryJob> query_job_;
  std::optional<LocalScheduler> local_scheduler_;
  std::vector<LinkLoad> link_loads_;  // by stage

  std::vector<bool> is_outstanding_;  // by task; kept while the leader restarts
  std::map<TaskIndex, StartedRun> started_runs_;
  // Rebuilt in each pass.
  const BatchSchedule* schedule_ = nullptr;
  std::map<TaskIndex, HeldCheckpoint> checkpoints_;
  BatchReport report_;
  std::map<TaskIndex, Participation> previous_runs_;
};

}  // namespace tercet
