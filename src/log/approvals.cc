#include "log/approvals.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {

std::string ComputeApprovalHash(const BatchQuery& query) {
  return query.template_id.empty() ? ComputeSha256Hex(query.sql) : query.template_id;
}

void Approvals::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record) {
  const std::string& owner = entry.statement.author;
  std::map<std::string, std::string> last_hashes;  // by name
  for (const ApprovedQuery& query : record.queries) {
    const auto decision = decisions_.find({owner, query.sql_hash, record.recipient});
    if (decision != decisions_.end() && decision->second.approvals.empty() &&
        decision->second.base_index >= record.base_index) {
      throw UserError(
          fmt::format("{} was revoked at the same time; approve it again if it should run", query.name));
    }
    last_hashes[query.name] = query.sql_hash;
  }
  for (ApprovedQuery query : record.queries) {
    Decision& decision = decisions_[{owner, query.sql_hash, record.recipient}];
    if (decision.base_index > record.base_index) continue;
    decision.base_index = record.base_index;
    // Format 1 has no IDs, and lists the normalized text last.
    if (query.query_id.empty()) query.query_id = last_hashes.at(query.name);
    Approval& approval = decision.approvals[record.policy_hash];
    const bool is_continued = approval.first_index != 0 && !approval.IsExpiredAt(entry.unix_time);
    approval = {.owner = owner,
                .recipient = record.recipient,
                .policy_hash = record.policy_hash,
                .query = std::move(query),
                .terms = record.terms,
                .base_index = record.base_index,
                .first_index = is_continued ? approval.first_index : entry.position.index,
                .unix_time = entry.unix_time};
  }
}

void Approvals::ApplyRecord(const LogEntry& entry, const RevocationRecord& record) {
  for (const std::string& sql_hash : record.sql_hashes) {
    Decision& decision = decisions_[{entry.statement.author, sql_hash, record.recipient}];
    if (decision.base_index <= record.base_index) decision = {.base_index = record.base_index};
  }
}

void Approvals::ApplyRecord(const LogEntry& entry, const CarryOverRecord& record) {
  const std::string& owner = entry.statement.author;
  for (const auto& [sql_hash, recipient, policy_hash] : record.approvals) {
    const Approval* source = FindApproval(owner, sql_hash, recipient, policy_hash);
    if (source == nullptr || source->base_index != GetDecisionIndex(owner, sql_hash, recipient)) continue;
    Approval& copy = decisions_.at({owner, sql_hash, recipient}).approvals[record.policy_hash] = *source;
    copy.policy_hash = record.policy_hash;
  }
}

const Approval* Approvals::FindApproval(const std::string& owner, const std::string& sql_hash,
                                        const std::string& recipient, const std::string& policy_hash) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  if (decision == decisions_.end()) return nullptr;
  const auto approval = decision->second.approvals.find(policy_hash);
  return approval == decision->second.approvals.end() ? nullptr : &approval->second;
}

bool Approvals::HasApproval(const std::string& owner, const std::string& sql_hash,
                            const std::string& recipient) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  return decision != decisions_.end() && !decision->second.approvals.empty();
}

uint64_t Approvals::GetDecisionIndex(const std::string& owner, const std::string& sql_hash,
                                     const std::string& recipient) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  return decision == decisions_.end() ? 0 : decision->second.base_index;
}

std::vector<const Approval*> Approvals::ListApprovals(const std::string& policy_hash) const {
  std::vector<const Approval*> approvals;
  for (const auto& [key, decision] : decisions_) {
    for (const auto& [approved_policy_hash, approval] : decision.approvals) {
      if (policy_hash.empty() || approved_policy_hash == policy_hash) approvals.push_back(&approval);
    }
  }
  return approvals;
}

}  // namespace tercet
