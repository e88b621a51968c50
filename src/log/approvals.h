// The owners' standing approvals: the part of LogState that approval and revocation records change.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "log/entry.h"
#include "log/records.h"

namespace tercet {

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

  bool IsExpiredAt(int64_t time) const { return terms.expiry_time != 0 && terms.expiry_time <= time; }
};

// The hash under which owners approve `query`.
std::string ComputeApprovalHash(const BatchQuery& query);

// Not thread-safe. Pointers are valid until the next change.
class Approvals {
 public:
  // Of two decisions, the one with the higher base index stands, and a revocation wins a tie. Throws
  // UserError, and changes nothing, if a revocation overrides the record.
  void ApplyRecord(const LogEntry& entry, const ApprovalRecord& record);
  void ApplyRecord(const LogEntry& entry, const RevocationRecord& record);
  // Skips an approval that has been revoked or replaced. A copy is no new decision, so it is no consent
  // either.
  void ApplyRecord(const LogEntry& entry, const CarryOverRecord& record);

  const Approval* FindApproval(const std::string& owner, const std::string& sql_hash,
                               const std::string& recipient, const std::string& policy_hash) const;
  // Under any policy.
  bool HasApproval(const std::string& owner, const std::string& sql_hash, const std::string& recipient) const;
  // The base index of the latest approval or revocation; 0 if there is none.
  uint64_t GetDecisionIndex(const std::string& owner, const std::string& sql_hash,
                            const std::string& recipient) const;
  // An empty `policy_hash` lists those of every policy.
  std::vector<const Approval*> ListApprovals(const std::string& policy_hash) const;

 private:
  using Key = std::array<std::string, 3>;  // owner, SQL hash, recipient
  struct Decision {
    uint64_t base_index = 0;
    std::map<std::string, Approval> approvals;  // by policy hash; empty after a revocation
  };

  std::map<Key, Decision> decisions_;
};

}  // namespace tercet
