// Changes the policy through the log (docs/nightly.md): the organizations vote, the running batches finish,
// each coordinator restarts its services, and its workers follow.
#pragma once

#include <optional>

#include "server/coordinator/context.h"
#include "server/storage/policy_store.h"

namespace tercet {

// Thread-safe.
class PolicyService {
 public:
  PolicyService(const CoordinatorContext& context, PolicySource source)
      : context_(context), source_(std::move(source)) {}

  // Requests a restart, and throws EnvironmentError, once an adopted change is due. One thread calls it.
  void FollowAdoptions();
  bool IsRestartDue() const;

  // The running policy, if adopted changes lead to it from the different `policy_hash` of a user's file.
  std::optional<PolicyDocument> FindSuccessor(const std::string& policy_hash) const;
  PolicyStatus GetStatus() const;
  // Throws UserError if the change is invalid or cannot work.
  PolicyChangeInfo VoteForChange(const PolicyVote& vote) const;
  void WithdrawVote() const;

 private:
  // The last of the changes that this organization has adopted, starting from `policy_hash`.
  std::optional<PolicyDocument> FollowChanges(const std::string& policy_hash) const;
  PolicyRecord MakeRecord(const PolicyDocument& document) const;
  PolicyChangeInfo DescribeChange(const PolicyRecord& record) const;
  // The valid open votes on changes of the running policy, by abbreviated ID.
  std::map<std::string, PolicyRecord> ListProposals() const;

  const CoordinatorContext& context_;
  const PolicySource source_;
  bool has_carried_over_ = false;
};

// Throws EnvironmentError while this organization is between the adoption of a change and its restart.
void CheckPolicyIsCurrent(const CoordinatorContext& context);
// Throws EnvironmentError while a member other than `absent_owners` has yet to carry over its snapshots and
// approvals.
void CheckCarryOvers(const CoordinatorContext& context, const std::set<std::string>& absent_owners);
// Throws EnvironmentError while a live worker runs another policy.
void CheckWorkerPolicies(const CoordinatorContext& context);

}  // namespace tercet
