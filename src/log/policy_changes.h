// The organizations' votes on changes of the policy: the part of LogState that policy records change.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

// An organization has at most one open vote. A change is adopted once all of its voters have voted for it,
// and each of them then moves to the document that it logged itself. Not thread-safe.
class PolicyChanges {
 public:
  // Throws UserError, and changes nothing, if its author has voted or adopted a change since it made the
  // record.
  void ApplyRecord(const LogEntry& entry, const PolicyRecord& record);

  // The open votes, by organization.
  const std::map<std::string, PolicyRecord>& GetVotes() const { return votes_; }
  std::set<std::string> ListMissingVoters(const PolicyRecord& vote) const;
  // In order.
  std::span<const PolicyRecord> ListAdoptions(const std::string& organization) const;
  // Whether the latest change that `organization` adopted replaces `policy_hash`.
  bool IsReplaced(const std::string& organization, const std::string& policy_hash) const;

  // The voters of an adopted change that have not yet logged what it leaves valid.
  const std::set<std::string>& GetPendingCarryOvers() const { return pending_carry_overs_; }
  void CompleteCarryOver(const std::string& organization, const std::string& policy_hash);

 private:
  std::map<std::string, PolicyRecord> votes_;
  std::map<std::string, uint64_t> last_indexes_;  // of each organization's latest vote or adoption
  std::map<std::string, std::vector<PolicyRecord>> adoptions_;
  std::set<std::string> pending_carry_overs_;
};

}  // namespace tercet
