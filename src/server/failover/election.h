// A coordinator's side of the election: it obtains a term from the voters, and then holds their lease.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "server/failover/voter.h"

namespace tercet {

// Thread-safe. `transport`, `own_voter` and `own_disk` must outlive it.
class Election {
 public:
  Election(Transport& transport, Voter& own_voter, DiskStateStore& own_disk,
           std::vector<std::string> voter_addresses, size_t own_index,
           std::chrono::milliseconds lease_duration);

  // Polls the other voters until Voter::CatchUp succeeds, or until a stop request. The witness calls it too.
  void CatchUpOwnVoter(const std::stop_token& stop_token);
  // Blocks until a majority has promised a term for which this coordinator is eligible, and returns the first
  // record of that term. std::nullopt after a stop request. A coordinator with an outdated disk obtains a
  // term only if the other one cannot, and must resign it. With `has_resigned`, the other one goes first.
  std::optional<ElectionRecord> AcquireTerm(const std::stop_token& stop_token, bool has_resigned);
  // The other coordinator's disk, after DiskStateStore::CompareWithPeer. Throws EnvironmentError or UserError
  // if that coordinator does not answer.
  DiskState PollPeerDisk();
  // Whether a majority without its excluded voter has accepted `record`. The own voter accepts it first, so a
  // voter that forgets its vote reads it there.
  bool WriteRecord(const ElectionRecord& record);
  // Throws EnvironmentError naming a voter that does not answer, has not caught up or is excluded.
  void CheckVoters() const;
  // How many consecutive requests that voter has not answered, or has answered before catching up.
  int GetMissedVoteCount(size_t voter) const { return observations_->missed_vote_counts.at(voter); }

  // The highest that any voter has reported.
  uint64_t GetHighestTerm() const { return observations_->highest_term; }
  size_t GetOwnIndex() const { return own_index_; }
  // Of the other coordinator.
  size_t GetPeerIndex() const { return 1 - own_index_; }
  DiskStateStore& GetOwnDisk() const { return own_disk_; }
  Endpoint GetVoterEndpoint(size_t index) const;
  Transport& GetTransport() const { return transport_; }
  std::chrono::milliseconds GetLeaseDuration() const { return lease_duration_; }
  std::chrono::milliseconds GetCallTimeout() const { return lease_duration_ / 2; }
  std::chrono::milliseconds GetPollInterval() const { return lease_duration_ / 8; }

 private:
  // Shared with the callbacks of requests, which may outlive this object.
  struct Observations {
    std::atomic<uint64_t> highest_term = 0;
    std::array<std::atomic<int>, kVoterCount> missed_vote_counts{};
    std::atomic<std::shared_ptr<const DiskState>> peer_disk;  // from a poll that AcquireTerm has yet to read
  };

  // The latest record among the votes, once two are granted; std::nullopt if fewer are. The grant of
  // `excluded_voter` does not count.
  std::optional<ElectionRecord> CollectVotes(const MessageType& type, const nlohmann::json& request,
                                             std::chrono::milliseconds timeout, const Vote& own_vote,
                                             size_t excluded_voter);
  int GetRequiredPollCount(const ElectionRecord& latest, const DiskState* peer_disk, bool has_resigned) const;

  Transport& transport_;
  Voter& own_voter_;
  DiskStateStore& own_disk_;
  const std::vector<std::string> voter_addresses_;
  const size_t own_index_;
  const std::chrono::milliseconds lease_duration_;
  const std::shared_ptr<Observations> observations_ = std::make_shared<Observations>();
};

// One term as the active coordinator. It renews the lease on a thread of its own, and ends for good once a
// voter has promised a higher term, or a renewal fails after the lease's expiry. Thread-safe.
class Leadership {
 public:
  // Returns with the lease, or ended.
  Leadership(Election& election, const ElectionRecord& first_record);

  uint64_t GetTerm() const { return term_; }
  // If true, no other coordinator has been elected. It expires a quarter before the voters' lease does.
  bool HasLease() const;
  std::stop_token GetEndToken() const { return end_source_.get_token(); }
  // Returns once a majority has stored the value. Throws EnvironmentError only if the term has ended.
  // Concurrent calls are not allowed.
  void SetMirrorCurrent(bool is_current);
  // The latest, which a majority may have yet to store.
  ElectionRecord GetRecord();
  // Ends the term and returns true if a majority has stored that the other coordinator is eligible.
  bool TryResign();

 private:
  bool RenewLease();
  // Begins or ends the exclusion of a voter by one step, and returns whether it has changed the record.
  // Requires that a majority has accepted the previous step.
  bool AdvanceExclusion();

  Election& election_;
  const uint64_t term_;
  std::stop_source end_source_;
  std::atomic<std::chrono::nanoseconds> lease_end_{};
  std::mutex mutex_;
  ElectionRecord record_;
  std::jthread renewal_thread_;
};

}  // namespace tercet
