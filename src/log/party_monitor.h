// Decides that a computing party is lost, and at the standby party, replaces it (docs/failover.md).
#pragma once

#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "log/replica.h"
#include "log/sequencer.h"

namespace tercet {

// Runs at the three computing parties and at the standby party, until a replacement. Thread-safe.
class PartyMonitor {
 public:
  // Its threads end once `stop_token` is stopped, which must precede the destruction.
  PartyMonitor(const LogContext& context, LogReplica& replica, std::stop_token stop_token);

  void Start();
  // Whether, for LogTimeouts::replacement_timeout, every probe of that party's coordinator has failed, or has
  // found no live worker there while this organization had one.
  bool IsLost(const std::string& party) const;

 private:
  // std::nullopt if the call fails.
  std::optional<ReplicaSummary> ProbeCoordinator(const std::string& organization,
                                                 std::chrono::milliseconds timeout) const;
  void ProbeParty(size_t party);
  void RunStandby();
  // Calls `run` with a sequencer for which this standby party has the role of `party`.
  void RunSequencerWithout(const std::string& party, const std::function<void(Sequencer&)>& run) const;
  // While a party is unreachable, reconciles a restarted replica with the two others.
  void ReconcileRemainingReplicas();
  void ReplaceParty(const std::string& party);

  const LogContext& context_;
  LogReplica& replica_;
  const std::stop_token stop_token_;
  std::array<std::atomic<int64_t>, 3> outage_nanoseconds_{};
  std::array<std::atomic<bool>, 3> is_unreachable_{};  // at the last probe
  std::vector<std::jthread> threads_;
};

}  // namespace tercet
