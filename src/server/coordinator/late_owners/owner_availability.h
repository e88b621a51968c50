// Whether other owners can supply their snapshots to a batch. A stalled batch shows the same to everybody.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "server/coordinator/context.h"

namespace tercet {

class SnapshotReplicas;

// Registers the handler that answers the probes. `check_readiness` throws EnvironmentError.
void ServeAvailabilityProbes(const CoordinatorContext& context, const SnapshotReplicas& replicas,
                             std::function<void()> check_readiness);

// Thread-safe.
class OutageTracker {
 public:
  using Clock = std::chrono::steady_clock;

  explicit OutageTracker(const CoordinatorContext& context) : context_(context) {}

  // Probes each owner for its versions. Returns those that are not known to be available, each with the time
  // for which all of its probes for `batch_id` have shown an outage.
  std::map<std::string, Clock::duration> ProbeOwners(
      const std::string& batch_id, const std::map<std::string, std::set<uint64_t>>& versions);

 private:
  struct Outage {
    Clock::time_point first_failure_time;
    Clock::time_point last_failure_time;
  };

  const CoordinatorContext& context_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Outage> outages_;  // by batch ID and owner
};

}  // namespace tercet
