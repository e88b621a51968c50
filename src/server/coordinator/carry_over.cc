#include "server/coordinator/carry_over.h"

#include <algorithm>

#include "catalog/policy_change.h"
#include "compiler/import/importer.h"
#include "server/coordinator/approval_list.h"
#include "server/sql/template_parser.h"
#include "server/storage/policy_store.h"

namespace tercet {
namespace {

// A policy, and the database that binds queries under it.
class PolicyBinder {
 public:
  explicit PolicyBinder(Federation federation) : catalog_{std::move(federation)}, database_(catalog_) {}

  const Federation& GetFederation() const { return catalog_.federation; }

  // std::nullopt if `sql` is invalid under this policy.
  std::optional<ScannedColumns> FindReadColumns(const std::string& sql) {
    try {
      return BindQuery(database_, catalog_.federation, BindExampleArguments({{"", sql}}, {})[0].sql)
          .read_columns;
    } catch (const UserError&) {
      return std::nullopt;
    } catch (const std::logic_error&) {
      return std::nullopt;
    }
  }

 private:
  const Catalog catalog_;
  PublicDatabase database_;
};

class CarryOverBuilder {
 public:
  explicit CarryOverBuilder(const CoordinatorContext& context)
      : context_(context), policy_hash_(context.federation.policy_hash) {}

  std::set<uint64_t> ListVersions() {
    std::set<uint64_t> versions;
    for (const auto& [version, snapshot] :
         context_.log.ReadState([](const LogState& state) { return state.GetSnapshots(); })) {
      if (snapshot.owner != context_.organization || snapshot.is_dropped ||
          snapshot.policy_hashes.contains(policy_hash_))
        continue;
      for (const std::string& hash : snapshot.policy_hashes) {
        const PolicyBinder* before = FindPolicy(hash);
        if (before != nullptr && KeepsSnapshots(before->GetFederation(), context_.federation,
                                                snapshot.record->table, snapshot.owner))
          versions.insert(version);
      }
    }
    return versions;
  }

  std::vector<CarriedApproval> ListCarriedApprovals() {
    std::vector<CarriedApproval> carried;
    const std::vector<Approval> candidates =
        context_.log.ReadState([&](const LogState& state) { return ListCandidates(state.GetApprovals()); });
    if (candidates.empty()) return carried;
    std::map<std::string, std::string> texts;  // by abbreviated ID
    for (const ApprovalInfo& info : ListApprovals(context_)) {
      if (info.state != "requested" && !info.sql.empty()) texts[info.id] = info.sql;
    }
    std::map<std::pair<std::string, std::string>, bool> verdicts;  // by query ID and policy
    for (const Approval& approval : candidates) {
      const auto [verdict, is_new] = verdicts.try_emplace({approval.query.query_id, approval.policy_hash});
      if (is_new)
        verdict->second =
            IsUnaffected(texts[AbbreviateQueryId(approval.query.query_id)], approval.policy_hash);
      if (verdict->second)
        carried.push_back({approval.query.sql_hash, approval.recipient, approval.policy_hash});
    }
    return carried;
  }

 private:
  // This organization's latest approval of each text, unless it already holds under the running policy.
  std::vector<Approval> ListCandidates(const Approvals& approvals) const {
    std::vector<Approval> candidates;
    for (const Approval* approval : approvals.ListApprovals("")) {
      if (approval->owner != context_.organization) continue;
      const std::string& sql_hash = approval->query.sql_hash;
      const Approval* current =
          approvals.FindApproval(approval->owner, sql_hash, approval->recipient, policy_hash_);
      if (approval->base_index ==
              approvals.GetDecisionIndex(approval->owner, sql_hash, approval->recipient) &&
          (current == nullptr || current->base_index < approval->base_index)) {
        candidates.push_back(*approval);
      }
    }
    return candidates;
  }

  bool IsUnaffected(const std::string& sql, const std::string& approved_policy_hash) {
    PolicyBinder* before = FindPolicy(approved_policy_hash);
    if (before == nullptr) return false;
    if (!current_policy_) current_policy_.emplace(context_.federation);
    const std::optional<ScannedColumns> columns = current_policy_->FindReadColumns(sql);
    return columns && columns == before->FindReadColumns(sql) &&
           KeepsApproval(before->GetFederation(), context_.federation, *columns);
  }

  // Null if neither the log nor this coordinator's files have the policy.
  PolicyBinder* FindPolicy(const std::string& hash) {
    const auto [entry, is_new] = policies_.try_emplace(hash);
    if (!is_new) return entry->second.get();
    std::optional<PolicyDocument> document = PolicyStore(context_.state_directory).FindPolicy(hash);
    context_.log.ReadState([&](const LogState& state) {
      for (const PolicyRecord& change : state.GetPolicyChanges().ListAdoptions(context_.organization)) {
        if (change.document.policy_hash == hash) document = change.document;
      }
    });
    if (document) entry->second = std::make_unique<PolicyBinder>(ParsePolicyDocument(*document));
    return entry->second.get();
  }

  const CoordinatorContext& context_;
  const std::string& policy_hash_;
  std::optional<PolicyBinder> current_policy_;
  std::map<std::string, std::unique_ptr<PolicyBinder>> policies_;  // earlier ones, by hash
};

}  // namespace

CarryOverRecord MakeCarryOverRecord(const CoordinatorContext& context) {
  CarryOverBuilder builder(context);
  return {context.federation.policy_hash, builder.ListVersions(), builder.ListCarriedApprovals()};
}

}  // namespace tercet
