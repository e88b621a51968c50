// One of the three nodes that decide which coordinator of an organization is active: an acceptor of Paxos
// with a lease (tests/models/coordinator_failover.pml).
#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <mutex>
#include <optional>

#include "server/failover/protocol.h"
#include "server/storage/checksummed_store.h"

namespace tercet {

// The time since the machine's boot. Unlike std::chrono::steady_clock, it includes suspensions.
std::chrono::nanoseconds ReadLeaseClock();

// Thread-safe. A change is durable before its method returns; after an EnvironmentError nothing is granted.
class Voter {
 public:
  // A missing or corrupt state counts as the initial one. The previous process may have granted a lease, so
  // one starts now.
  Voter(const std::filesystem::path& directory, std::chrono::milliseconds lease_duration);

  // `transport` must stop before this object or `disk` is destroyed.
  void RegisterHandlers(Transport& transport, const DiskStateStore& disk);

  // Any start may be one from an old disk, so nothing is granted until this has returned true. `peer_states`
  // were read after that start, and are indexed by voter. It needs those of both other voters, or one that
  // has the same VoterExclusion of the third as this disk.
  bool CatchUp(const std::array<std::optional<VoterState>, kVoterCount>& peer_states);
  // Ends the lease that the constructor started. Requires that, after it, neither other voter had granted
  // one: a running holder has the lease of its own voter.
  void EndInheritedLease();

  Vote PollState() const;
  // Granted once for each term, and never during a lease.
  Vote PromiseTerm(uint64_t term);
  // Granted unless a higher term was promised. Keeps the later of `record` and the stored one.
  Vote AcceptRecord(const ElectionRecord& record);

 private:
  Vote MakeVote(bool is_granted) const { return {is_granted, state_, has_caught_up_, has_granted_lease_}; }
  void StoreState(const VoterState& state);

  const std::chrono::milliseconds lease_duration_;
  mutable std::mutex mutex_;
  ChecksummedStore store_;
  VoterState state_;
  bool has_caught_up_ = false;
  bool has_granted_lease_ = false;
  std::chrono::nanoseconds lease_end_;
};

// For the start of a worker without voters. If it was the witness and becomes it again, its stored exclusion
// would otherwise let a former standby serve without comparing its disk with the coordinator's.
void RemoveVoterState(const std::filesystem::path& directory);

}  // namespace tercet
