// The outputs that a loop skips while they wait for the only holder of a component: the replaced party
// (replaced_party.h), or a worker (share_replicas.h).
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "server/coordinator/context.h"

namespace tercet {

// Throws an EnvironmentError which says that an output waits for the shares of `holder`.
[[noreturn]] void FailWaitingForShares(const std::string& holder);
// Whether `error`, which may come from another organization, is one of those.
bool IsWaitingForShares(const std::exception& error);

// Not thread-safe.
class DeferredOutputs {
 public:
  // Calls `process` concurrently for `outputs`, and defers each one for which it throws an error with
  // IsWaitingForShares. Years of outputs may wait for days, so only one is retried per interval. Its
  // success ends the deferral of all.
  void ProcessOutputs(std::vector<CommittedOutput> outputs,
                      const std::function<void(const LoggedBatch&, size_t query)>& process);
  bool ContainsBatch(const LoggedBatch& batch) const { return queries_by_batch_.contains(batch.log_index); }

 private:
  std::map<uint64_t, std::set<size_t>> queries_by_batch_;  // by log index
  std::chrono::steady_clock::time_point next_retry_time_;
  size_t retry_count_ = 0;
};

}  // namespace tercet
