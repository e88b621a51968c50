// The owners' standing approvals: the part of LogState that approval and revocation records change.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

// Users see this many digits of a query ID. A revocation may list such a prefix.
inline constexpr size_t kQueryIdPrefixLength = 12;

// Of one text, for one recipient, under one policy.
struct Approval {
  std::string owner;
  std::string recipient;
  std::string policy_hash;
  ApprovedQuery query;
  ApprovalTerms terms;
  uint64_t base_index = 0;   // the owner knew the log up to this entry
  uint64_t first_index = 0;  // the text has been approved without interruption since this entry
  int64_t unix_time = 0;
  bool is_replaced = false;  // by a later approval under another policy; only format 2 still applies it
  bool is_ended = false;     // another policy has been in force since

  bool IsExpiredAt(int64_t time) const { return terms.expiry_time != 0 && terms.expiry_time <= time; }
};

// The hash under which owners approve `query`.
std::string ComputeApprovalHash(const BatchQuery& query);

// Not thread-safe. Pointers are valid until the next change.
class Approvals {
 public:
  // A decision replaces all earlier ones on its query: on every text of its ID, under every policy. Of two
  // decisions, the one with the higher CommandOrder stands, and a revocation wins a tie. Throws UserError,
  // and changes nothing, if another decision overrides the record. `format` is that of the log.
  void ApplyRecord(const LogEntry& entry, const ApprovalRecord& record, int format);
  void ApplyRecord(const LogEntry& entry, const RevocationRecord& record, int format);
  // Skips an approval that has been revoked or replaced. A copy is no new decision, so it is no consent
  // either.
  void ApplyRecord(const LogEntry& entry, const CarryOverRecord& record);
  // Throws UserError if an approval that `record` names outranks it.
  void CheckRevocationOrder(const std::string& owner, const RevocationRecord& record) const;

  const Approval* FindApproval(const std::string& owner, const std::string& sql_hash,
                               const std::string& recipient, const std::string& policy_hash,
                               int format = kRecordFormat) const;
  // Under any policy.
  bool HasApproval(const std::string& owner, const std::string& sql_hash, const std::string& recipient) const;
  // The base index of the latest approval or revocation of that hash or query ID; 0 if there is none.
  uint64_t GetDecisionIndex(const std::string& owner, const std::string& sql_hash,
                            const std::string& recipient) const;
  // The highest CommandOrder::start_nanoseconds of the decisions of `owner`.
  int64_t GetLatestStartTime(const std::string& owner) const;
  // Whether the revocation of `owner` with that order has been applied, and found an approval.
  bool HasWithdrawn(const std::string& owner, const CommandOrder& order) const {
    return withdrawals_.contains({owner, order});
  }
  // An empty `policy_hash` lists those of every policy, with the ended ones.
  std::vector<const Approval*> ListApprovals(const std::string& policy_hash) const;
  // The files of the template `template_id` that an owner has ever approved.
  std::set<std::string> ListTemplateTexts(const std::string& template_id) const;

 private:
  using Key = std::array<std::string, 3>;  // owner, SQL hash, recipient
  struct Decision {
    CommandOrder order;
    std::map<std::string, Approval> approvals;  // by policy hash; empty after a revocation
  };

  void ApplyFormat2Record(const LogEntry& entry, const ApprovalRecord& record);
  void StoreApproval(const LogEntry& entry, const ApprovalRecord& record, ApprovedQuery query, int format);
  // The hashes and IDs that `record` lists, and the hashes of the approved texts that they stand for.
  std::set<std::string> ListRevokedNames(const std::string& owner, const RevocationRecord& record) const;
  bool HasLaterDecision(const Key& key, const CommandOrder& order) const;
  // The approved texts of `owner` for `recipient`, by each of their IDs, then by hash.
  std::map<std::string, std::map<std::string, ApprovedQuery>> GroupApprovedTexts(
      const std::string& owner, const std::string& recipient) const;

  std::map<Key, Decision> decisions_;
  std::map<std::string, std::set<std::string>> template_texts_;  // by template ID
  std::set<std::pair<std::string, CommandOrder>> withdrawals_;
  std::map<Key, CommandOrder> query_orders_;  // of the latest approvals of format 3, by query ID for the hash
};

}  // namespace tercet
