// Why the runs of one task keep failing in this organization, for `tercet status`.
#pragma once

#include <string>
#include <vector>

#include "runtime/scheduling/live_worker.h"

namespace tercet {

// Not thread-safe.
class FailureHistory {
 public:
  // The loss of `worker` counts from now on, also if the run ends first because its peers notice the loss.
  void AddWorker(const WorkerId& worker);
  // Counts the added workers that are no longer live.
  void RecordLostWorkers(LiveWorkers& workers);
  // Keeps only the class of `error`, whose text may hold private values.
  void RecordError(const WorkerId& worker, const std::string& error);

  // "which has failed 3 times: worker w1 ran out of memory", or empty before the second failure.
  std::string DescribeFailures() const;

 private:
  std::vector<WorkerId> workers_;
  size_t failure_count_ = 0;
  std::string cause_;
};

}  // namespace tercet
