// Hands the outputs and failures of one batch to a computing party's callbacks.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "common/thread_pool.h"
#include "runtime/runtime_coordinator.h"
#include "runtime/scheduling/batch_dispatcher.h"

namespace tercet {

// Calls a callback once per query and attempt, and again if it throws. Not thread-safe. The constructor's
// references must outlive `pool`'s work.
class ResultDelivery {
 public:
  ResultDelivery(Transport& transport, ThreadPool& pool, const RuntimeCoordinatorOptions& options,
                 std::string batch_id, std::shared_ptr<const TaskGraph> graph);
  ~ResultDelivery();

  void FinishQuery(size_t query);
  // The current attempt is delivered again, after any active call.
  void RepeatDelivery(size_t query);
  // Does not block. `dispatcher` is null if the batch has none.
  void DeliverResults(const BatchSchedule& schedule, const BatchDispatcher* dispatcher);

 private:
  // One call of a callback, shared with the thread that makes it.
  struct Delivery {
    AttemptId attempt = 0;  // zero for a failure
    std::stop_source stop_source;
    std::atomic<RunState> state = RunState::kStarted;
    bool is_withdrawn = false;  // by RepeatDelivery
  };

  struct Query {
    std::shared_ptr<Delivery> delivery;
    RetryDelay retry_delay;
  };

  // Returns false unless this party holds all checkpoints of the query's output.
  bool DeliverOutput(size_t query, const BatchDispatcher& dispatcher);
  void DeliverFailure(size_t query, const std::string& error);
  void StartDelivery(size_t query, AttemptId attempt, std::function<void(const std::stop_token&)> deliver);

  Transport& transport_;
  ThreadPool& pool_;
  const RuntimeCoordinatorOptions& options_;
  const std::string batch_id_;
  const std::shared_ptr<const TaskGraph> graph_;
  std::map<size_t, Query> queries_;  // the unfinished ones
};

}  // namespace tercet
