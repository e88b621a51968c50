// The started batches of one organization. They share the workers' memory, in the order of the leader's
// tickets.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/batch_spec.h"
#include "runtime/runtime_coordinator.h"
#include "runtime/scheduling/batch_dispatcher.h"
#include "runtime/scheduling/job_directory.h"
#include "runtime/scheduling/result_delivery.h"

namespace tercet {

// Not thread-safe. Each pass calls ObserveWorkers, then AssignRuns, with the same `schedule`.
class BatchSet {
 public:
  BatchSet(Transport& transport, const RuntimeCoordinatorOptions& options, JobDirectory& jobs);

  bool IsEmpty() const { return batches_.empty(); }
  void AddBatch(BatchSpec spec, std::shared_ptr<const TaskGraph> graph);
  void FinishQuery(const std::string& batch_id, size_t query);
  void RepeatDelivery(const std::string& batch_id, size_t query);
  void RemoveBatch(const std::string& batch_id);
  std::optional<BatchProgress> GetProgress(const std::string& batch_id, const Schedule& schedule) const;

  // `worker_count` includes the silent workers.
  void ObserveWorkers(const Schedule& schedule, size_t worker_count, LiveWorkers& workers,
                      RuntimeClock::time_point now);
  OrganizationReport AssignRuns(const Schedule& schedule, const std::vector<std::string>& silent_workers,
                                LiveWorkers& workers, RuntimeClock::time_point now);

 private:
  struct Batch {
    BatchSpec spec;
    uint64_t sequence_number = 0;  // of its AddBatch
    std::shared_ptr<const TaskGraph> graph;
    std::optional<ResultDelivery> delivery;  // at a computing party
    // Exists once the batch has left the queue and a worker has joined: the local stage depends on their
    // number.
    std::optional<BatchDispatcher> dispatcher;
    bool is_broken = false;
  };

  void CreateDispatcher(Batch& batch, const LocalSettings& settings);
  void OfferWorkers(LiveWorkers& workers);
  std::vector<Batch*> SortByLocalService();

  Transport& transport_;
  const RuntimeCoordinatorOptions& options_;
  JobDirectory& jobs_;
  const std::string organization_;
  ThreadPool delivery_pool_;
  std::map<std::string, Batch> batches_;
  uint64_t added_batch_count_ = 0;
};

}  // namespace tercet
