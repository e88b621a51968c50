#include "log/approvals.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/error.h"

namespace tercet {
namespace {

// Format 1 has no IDs, and lists the normalized text last.
std::vector<ApprovedQuery> AddMissingIds(std::vector<ApprovedQuery> queries) {
  std::map<std::string, std::string> last_hashes;  // by name
  for (const ApprovedQuery& query : queries) last_hashes[query.name] = query.sql_hash;
  for (ApprovedQuery& query : queries) {
    if (query.query_id.empty()) query.query_id = last_hashes.at(query.name);
  }
  return queries;
}

// Format 2 has only the versions.
PinnedInputs InferPinnedInputs(const SnapshotVersions& required_versions, const std::string& recipient) {
  for (const auto& [table, parts] : required_versions) {
    if (parts.size() > parts.count(recipient)) return PinnedInputs::kAll;
  }
  return required_versions.empty() ? PinnedInputs::kNone : PinnedInputs::kOfRecipient;
}

// Such an approval left none of the owner's later deliveries open.
bool PinsOwnSnapshots(const Approval& approval) {
  return std::ranges::any_of(approval.query.required_versions,
                             [&](const auto& table) { return table.second.contains(approval.owner); });
}

// The decision of `query` for another text of its ID, which was approved as `layout`.
ApprovedQuery ApplyToLayout(ApprovedQuery query, const ApprovedQuery& layout) {
  query.sql_hash = layout.sql_hash;
  query.sql.clear();
  if (query.query_template && layout.query_template)
    query.query_template->fragments = layout.query_template->fragments;
  return query;
}

std::string DescribeConcurrentRevocation(const ApprovedQuery& query) {
  return fmt::format("{} was revoked at the same time; approve it again if it should run", query.name);
}

}  // namespace

std::string ComputeApprovalHash(const BatchQuery& query) {
  return query.template_id.empty() ? ComputeSha256Hex(query.sql) : query.template_id;
}

std::set<std::string> Approvals::ListTemplateTexts(const std::string& template_id) const {
  const auto texts = template_texts_.find(template_id);
  return texts == template_texts_.end() ? std::set<std::string>() : texts->second;
}

void Approvals::StoreApproval(const LogEntry& entry, const ApprovalRecord& record, ApprovedQuery query,
                              int format) {
  const std::string& owner = entry.statement.author;
  if (query.query_template) template_texts_[query.sql_hash].insert(query.sql);
  Decision& decision = decisions_[{owner, query.sql_hash, record.recipient}];
  decision.order = {record.start_nanoseconds, record.base_index};
  Approval& approval = decision.approvals[record.policy_hash];
  bool is_continued = approval.first_index != 0 && !approval.IsExpiredAt(entry.unix_time);
  if (format >= 3) is_continued &= !approval.is_replaced && !approval.is_ended && !PinsOwnSnapshots(approval);
  for (auto& [policy_hash, earlier] : decision.approvals) {
    earlier.is_replaced = true;
    query.file_ids.insert(earlier.query.file_ids.begin(), earlier.query.file_ids.end());
  }
  approval = {.owner = owner,
              .recipient = record.recipient,
              .policy_hash = record.policy_hash,
              .query = std::move(query),
              .terms = record.terms,
              .base_index = record.base_index,
              .first_index = is_continued ? approval.first_index : entry.position.index,
              .unix_time = entry.unix_time};
}

void Approvals::ApplyFormat2Record(const LogEntry& entry, const ApprovalRecord& record) {
  const std::string& owner = entry.statement.author;
  for (const ApprovedQuery& query : record.queries) {
    const auto decision = decisions_.find({owner, query.sql_hash, record.recipient});
    if (decision != decisions_.end() && decision->second.approvals.empty() &&
        decision->second.order.base_index >= record.base_index) {
      throw UserError(DescribeConcurrentRevocation(query));
    }
  }
  for (ApprovedQuery& query : AddMissingIds(record.queries)) {
    if (GetDecisionIndex(owner, query.sql_hash, record.recipient) > record.base_index) continue;
    query.pinned_inputs = InferPinnedInputs(query.required_versions, record.recipient);
    StoreApproval(entry, record, std::move(query), /*format=*/2);
  }
}

std::map<std::string, std::map<std::string, ApprovedQuery>> Approvals::GroupApprovedTexts(
    const std::string& owner, const std::string& recipient) const {
  std::map<std::string, std::map<std::string, ApprovedQuery>> texts;
  for (const Approval* approval : ListApprovals("")) {
    if (approval->owner != owner || approval->recipient != recipient) continue;
    for (const std::string& query_id : approval->query.ListIds())
      texts[query_id].emplace(approval->query.sql_hash, approval->query);
  }
  return texts;
}

void Approvals::ApplyRecord(const LogEntry& entry, const ApprovalRecord& record, int format) {
  if (format < 3) return ApplyFormat2Record(entry, record);
  const std::string& owner = entry.statement.author;
  const CommandOrder order{record.start_nanoseconds, record.base_index};
  auto approved_texts = GroupApprovedTexts(owner, record.recipient);
  std::map<std::string, ApprovedQuery> queries;  // by hash
  for (const ApprovedQuery& query : AddMissingIds(record.queries)) {
    for (const std::string& query_id : query.ListIds()) {
      for (const auto& [sql_hash, layout] : approved_texts[query_id])
        queries.emplace(sql_hash, ApplyToLayout(query, layout));
    }
    queries.insert_or_assign(query.sql_hash, query);
  }
  for (const auto& [sql_hash, query] : queries) {
    const auto decision = decisions_.find({owner, sql_hash, record.recipient});
    if (decision != decisions_.end() && decision->second.approvals.empty() && decision->second.order >= order)
      throw UserError(DescribeConcurrentRevocation(query));
    std::set<std::string> names = query.file_ids;
    names.insert({sql_hash, query.query_id, query.query_id.substr(0, kQueryIdPrefixLength)});
    for (const std::string& name : names) {
      if (HasLaterDecision({owner, name, record.recipient}, order))
        throw UserError(
            fmt::format("a command that started later has decided on {}, so this one approves nothing; see "
                        "`tercet approvals`",
                        query.name));
    }
  }
  // A retry stores the same `base_index` again, so it is no further consent.
  for (auto& [sql_hash, query] : queries) {
    query_orders_[{owner, query.query_id, record.recipient}] = order;
    StoreApproval(entry, record, std::move(query), format);
  }
}

std::set<std::string> Approvals::ListRevokedNames(const std::string& owner,
                                                  const RevocationRecord& record) const {
  std::set<std::string> names(record.sql_hashes.begin(), record.sql_hashes.end());
  auto approved_texts = GroupApprovedTexts(owner, record.recipient);
  for (const std::string& query_id : record.sql_hashes) {
    if (query_id.size() < kQueryIdPrefixLength && !approved_texts.contains(query_id)) continue;
    for (auto texts = approved_texts.lower_bound(query_id);
         texts != approved_texts.end() && texts->first.starts_with(query_id); ++texts) {
      for (const auto& [sql_hash, query] : texts->second) names.insert(sql_hash);
    }
  }
  for (const Approval* approval : ListApprovals("")) {
    if (approval->owner == owner && approval->recipient == record.recipient &&
        std::ranges::find_first_of(record.sql_hashes, approval->query.file_ids) != record.sql_hashes.end())
      names.insert(approval->query.sql_hash);
  }
  return names;
}

void Approvals::CheckRevocationOrder(const std::string& owner, const RevocationRecord& record) const {
  for (const std::string& name : ListRevokedNames(owner, record)) {
    if (HasLaterDecision({owner, name, record.recipient}, {record.start_nanoseconds, record.base_index}) &&
        HasApproval(owner, name, record.recipient))
      throw UserError(
          "a command that started later has approved one of the queries, so this one revokes nothing; see "
          "`tercet approvals`");
  }
}

void Approvals::ApplyRecord(const LogEntry& entry, const RevocationRecord& record, int format) {
  const std::string& owner = entry.statement.author;
  const CommandOrder order{record.start_nanoseconds, record.base_index};
  if (format >= 3 && !record.is_deposit) CheckRevocationOrder(owner, record);
  const std::set<std::string> names = format >= 3
                                          ? ListRevokedNames(owner, record)
                                          : std::set(record.sql_hashes.begin(), record.sql_hashes.end());
  for (const std::string& name : names) {
    if (HasLaterDecision({owner, name, record.recipient}, order)) continue;
    if (HasApproval(owner, name, record.recipient)) withdrawals_.emplace(owner, order);
    decisions_[{owner, name, record.recipient}] = {order};
  }
}

int64_t Approvals::GetLatestStartTime(const std::string& owner) const {
  int64_t start_nanoseconds = 0;
  for (const auto& [key, decision] : decisions_) {
    if (key[0] == owner) start_nanoseconds = std::max(start_nanoseconds, decision.order.start_nanoseconds);
  }
  return start_nanoseconds;
}

bool Approvals::HasLaterDecision(const Key& key, const CommandOrder& order) const {
  return (decisions_.contains(key) && decisions_.at(key).order > order) ||
         (query_orders_.contains(key) && query_orders_.at(key) > order);
}

void Approvals::ApplyRecord(const LogEntry& entry, const CarryOverRecord& record) {
  const std::string& owner = entry.statement.author;
  for (const auto& [sql_hash, recipient, policy_hash] : record.approvals) {
    const Approval* source = FindApproval(owner, sql_hash, recipient, policy_hash, /*format=*/2);
    if (source == nullptr || source->base_index != GetDecisionIndex(owner, sql_hash, recipient)) continue;
    Approval& copy = decisions_.at({owner, sql_hash, recipient}).approvals[record.policy_hash] = *source;
    copy.policy_hash = record.policy_hash;
  }
  for (const auto& [sql_hash, recipient, policy_hash] : record.ended_approvals) {
    if (FindApproval(owner, sql_hash, recipient, policy_hash) != nullptr)
      decisions_.at({owner, sql_hash, recipient}).approvals.at(policy_hash).is_ended = true;
  }
}

const Approval* Approvals::FindApproval(const std::string& owner, const std::string& sql_hash,
                                        const std::string& recipient, const std::string& policy_hash,
                                        int format) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  if (decision == decisions_.end()) return nullptr;
  const auto approval = decision->second.approvals.find(policy_hash);
  if (approval == decision->second.approvals.end() || approval->second.is_ended ||
      (format >= 3 && approval->second.is_replaced))
    return nullptr;
  return &approval->second;
}

bool Approvals::HasApproval(const std::string& owner, const std::string& sql_hash,
                            const std::string& recipient) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  return decision != decisions_.end() && !decision->second.approvals.empty();
}

uint64_t Approvals::GetDecisionIndex(const std::string& owner, const std::string& sql_hash,
                                     const std::string& recipient) const {
  const auto decision = decisions_.find({owner, sql_hash, recipient});
  const auto query_order = query_orders_.find({owner, sql_hash, recipient});
  return std::max(decision == decisions_.end() ? 0 : decision->second.order.base_index,
                  query_order == query_orders_.end() ? 0 : query_order->second.base_index);
}

std::vector<const Approval*> Approvals::ListApprovals(const std::string& policy_hash) const {
  std::vector<const Approval*> approvals;
  for (const auto& [key, decision] : decisions_) {
    for (const auto& [approved_policy_hash, approval] : decision.approvals) {
      if (!approval.is_replaced &&
          (policy_hash.empty() || (approved_policy_hash == policy_hash && !approval.is_ended)))
        approvals.push_back(&approval);
    }
  }
  return approvals;
}

}  // namespace tercet
