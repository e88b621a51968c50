// Changes the policy through the log (docs/nightly.md): the organizations vote, the running batches finish,
// each coordinator restarts its services, and its workers follow.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <thread>

#include "server/coordinator/context.h"
#include "server/coordinator/outputs/answers.h"
#include "server/coordinator/outputs/former_recipients.h"
#include "server/coordinator/policy/carry_over.h"
#include "server/storage/policy_store.h"

namespace tercet {

// Thread-safe.
struct StandbyFiles;

class PolicyService {
 public:
  PolicyService(const CoordinatorContext& context, const Answers& answers, PolicySource source);

  // Requests a restart, and throws EnvironmentError, once another policy is due. Otherwise logs what the
  // running one carries over. One thread calls it.
  void FollowAdoptions();
  bool IsRestartDue() const;
  // Delays a restart, for a limited time, until shortly after the result is destroyed. A restart ends the
  // PostgreSQL sessions, whose clients do not retry.
  std::shared_ptr<void> HoldRestart();

  // The running policy, if adopted changes lead to it from the different `policy_hash` of a user's file.
  std::optional<PolicyDocument> FindSuccessor(const std::string& policy_hash) const;
  PolicyStatus GetStatus() const;
  // Repairs the stored copy of the running policy, and reports what could not be carried over.
  std::vector<Diagnosis> DiagnosePolicies() const;
  // Those of the running policy.
  std::set<std::string> ListOrganizations() const;
  // As CheckStandbyFiles, against this coordinator's policy.
  void CheckPassiveFiles(const StandbyFiles& files) const;
  // Throws UserError if the change is invalid or cannot work. `check_departure` gets each organization that
  // would leave, and may throw too.
  PolicyChangeInfo VoteForChange(const PolicyVote& vote,
                                 const std::function<void(const std::string&)>& check_departure) const;
  void WithdrawVote();

 private:
  // Null if the running policy stays for now. Points into `state` or this object.
  const PolicyDocument* FindDuePolicy(const LogState& state) const;
  // Until the log is ready, requests a restart with a due policy that has a standby party or its successor.
  // After the loss of a party, the log cannot become ready under an earlier policy.
  void FollowStandbyParty(const std::stop_token& stop_token) const;
  void CarryOver();
  // If this organization leaves, tells the others once it has stored its answers.
  void ConfirmDeparture() const;
  // The revocations and CAs under which this coordinator has known the organizations that have left, by name.
  std::map<std::string, Organization> ListFormerMembers() const;

  PolicyRecord MakeRecord(const PolicyDocument& document) const;
  PolicyChangeInfo DescribeChange(const PolicyRecord& record) const;
  // The valid open votes on changes of the running policy, by abbreviated ID.
  std::map<std::string, PolicyRecord> ListProposals() const;
  // The ID of the change that `vote` names, if it has been adopted and is still this organization's choice.
  std::optional<std::string> FindAdoptedId(const PolicyVote& vote) const;

  const CoordinatorContext& context_;
  const Answers& answers_;
  const PolicySource source_;
  const PolicyDocument running_;
  FormerRecipients former_recipients_;
  std::string judged_state_;                                         // what the last carry-over depended on
  std::optional<std::chrono::steady_clock::time_point> retry_time_;  // if it was incomplete
  mutable std::atomic<uint64_t> vote_count_ = 0;                     // of the calls of VoteForChange
  std::atomic<bool> has_unconfirmed_withdrawal_ = false;
  mutable std::mutex mutex_;
  std::set<uint64_t> unjudged_versions_;  // guarded by mutex_
  mutable std::mutex hold_mutex_;         // guards the following; locked after the log's
  size_t hold_count_ = 0;
  std::chrono::steady_clock::time_point hold_end_time_;
  mutable std::optional<std::chrono::steady_clock::time_point> hold_deadline_;  // set once a restart is due
  std::jthread standby_party_thread_;
};

// Throws EnvironmentError while this organization is between the adoption of a change and its restart.
void CheckNoPendingPolicy(const CoordinatorContext& context);
// Likewise, also for the sequencer's organization.
void CheckPolicyIsCurrent(const CoordinatorContext& context);
// Throws EnvironmentError while a live worker runs another policy.
void CheckWorkerPolicies(const CoordinatorContext& context);

}  // namespace tercet
