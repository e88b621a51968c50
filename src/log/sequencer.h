// Orders statements and commits them at all three computing parties. Runs at the first party.
//
// Each start, and each failure of a party, begins a new epoch: all three promise it, the log of the highest
// synced epoch is copied to all three, and only then are statements appended. This is the recovery of Zab
// (Junqueira, Reed and Serafini, 2011) with a fixed leader and a quorum of all.
#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "log/protocol.h"
#include "log/replica.h"

namespace tercet {

// Thread-safe. It reaches all three replicas through LogContext::call, and reads entries from the local one.
class Sequencer {
 public:
  Sequencer(const LogContext& context, const LogReplica& replica);
  ~Sequencer();

  void Start();
  // Blocks until `statement` is committed, and returns an index at or after its entry. Statements that arrive
  // during one round trip commit together in the next. After an EnvironmentError it may still commit.
  uint64_t CommitStatement(Statement statement);
  // These three throw EnvironmentError until the first reconciliation is complete.
  // This one first waits for the statements of `organization`'s user commands that may yet commit, so that a
  // later command sees their effect. It throws if that takes long.
  uint64_t GetCommittedIndex(const std::string& organization);
  FollowResponse ReadCommitted(const FollowRequest& request, uint64_t last_index = UINT64_MAX);
  // For a former member: the entries up to the committed `last_index`, under a certificate of their own.
  FollowResponse ReadPrefix(const FollowRequest& request, uint64_t last_index);
  // Blocks until all three parties have accepted an append that was sent after this call.
  void WaitForHeartbeat();
  // Instead of Start, at the standby party, whose context lists it in the role of the lost one: runs one
  // epoch that ends with `replacement`, or with one that an earlier epoch has left.
  CommitCertificate CertifyReplacement(const PartyReplacement& replacement);
  // Likewise: if one of the three replicas has restarted, runs one epoch that appends and certifies nothing,
  // after which that replica counts as reconciled. Returns whether it ran.
  bool ReconcileReplicas();
  // Fails all blocked and later calls.
  void Stop();

 private:
  struct Proposal {
    Statement statement;  // empty for a heartbeat
    bool follows_deposits = false;
    std::promise<uint64_t> committed_index;
  };
  struct Epoch {
    uint64_t number = 0;
    std::vector<ReplicaSummary> replicas;  // as of their promises; the standby party may follow the three
    CommitCertificate first_certificate;
    ReplacementEntry replacement_entry;
    LogPosition last;
    bool has_read_deposits = false;
    std::set<std::string> deposit_ids;  // that this epoch has chained
  };

  void RunEpochs(const std::stop_token& stop_token);
  uint64_t SubmitProposal(Proposal proposal, bool is_command);
  // `lost_party` is null, or the party that the standby replaces.
  Epoch StartEpoch(const nlohmann::json& lost_party);
  std::vector<ReplicaSummary> ProbeReplicas(const nlohmann::json& lost_party);
  // Index 3 is the standby party.
  const std::string& GetPartyName(size_t party) const;
  std::string CopyLog(const Epoch& epoch, size_t source, size_t target);
  void CommitNextGroup(Epoch& epoch);
  // If it cannot verify one, it fails and removes those of `proposals` that must follow it.
  std::vector<Statement> ReadNewDeposits(Epoch& epoch, std::vector<Proposal>& proposals);
  std::vector<Proposal> TakeProposals();
  void PublishCertificate(CommitCertificate certificate);
  void ReportStall(const std::string& reason);
  std::string DescribeStall() const;  // requires mutex_
  nlohmann::json CallParty(size_t party, const MessageType& type, const nlohmann::json& request);

  const LogContext& context_;
  const LogReplica& replica_;
  std::stop_source stop_source_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Proposal> proposals_;
  // Proposals are numbered from 1. Those up to `resolved_count_` have committed, or never will.
  uint64_t proposal_count_ = 0;
  uint64_t resolved_count_ = 0;
  std::map<std::string, uint64_t> last_command_numbers_;  // by author
  std::optional<CommitCertificate> certificate_;
  std::string stall_reason_ = "the log's first reconciliation";
  std::array<std::optional<std::chrono::steady_clock::time_point>, 4> call_start_times_;
  std::string standby_party_;  // changes only under mutex_, and between calls to the parties
  std::jthread thread_;
};

}  // namespace tercet
