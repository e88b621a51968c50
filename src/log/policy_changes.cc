#include "log/policy_changes.h"

#include "common/error.h"

namespace tercet {

void PolicyChanges::ApplyRecord(const LogEntry& entry, const PolicyRecord& record) {
  const std::string& author = entry.statement.author;
  if (record.base_index < last_indexes_[author])
    throw UserError("another decision on the policy was made at the same time; see `tercet policy show`");
  if (!record.change_id.empty() && !record.voters.contains(author))
    throw UserError(author + " has no vote on this change");
  last_indexes_[author] = entry.position.index;
  votes_.erase(author);
  if (record.change_id.empty()) return;
  votes_[author] = record;
  if (!ListMissingVoters(record).empty()) return;
  for (const std::string& voter : record.voters) {
    adoptions_[voter].push_back(std::move(votes_.extract(voter).mapped()));
    last_indexes_[voter] = entry.position.index;
    pending_carry_overs_.insert(voter);
  }
}

std::set<std::string> PolicyChanges::ListMissingVoters(const PolicyRecord& vote) const {
  std::set<std::string> missing = vote.voters;
  for (const auto& [voter, other_vote] : votes_) {
    if (other_vote.change_id == vote.change_id && other_vote.voters == vote.voters) missing.erase(voter);
  }
  return missing;
}

std::span<const PolicyRecord> PolicyChanges::ListAdoptions(const std::string& organization) const {
  const auto adoptions = adoptions_.find(organization);
  if (adoptions == adoptions_.end()) return {};
  return adoptions->second;
}

bool PolicyChanges::IsReplaced(const std::string& organization, const std::string& policy_hash) const {
  const std::span<const PolicyRecord> adoptions = ListAdoptions(organization);
  return !adoptions.empty() && adoptions.back().previous_hash == policy_hash;
}

void PolicyChanges::CompleteCarryOver(const std::string& organization, const std::string& policy_hash) {
  if (!IsReplaced(organization, policy_hash)) pending_carry_overs_.erase(organization);
}

}  // namespace tercet
