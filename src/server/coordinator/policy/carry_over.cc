#include "server/coordinator/policy/carry_over.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "catalog/policy_change.h"
#include "compiler/import/importer.h"
#include "compiler/search/trial.h"
#include "server/coordinator/approvals/approval_list.h"
#include "server/coordinator/batches/query_inputs.h"
#include "server/coordinator/policy/policy_lookup.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

// Whether `sql` is a template with a parameter inside COLUMNS(...).
bool SelectsColumnsByArgument(const std::string& sql) {
  const std::optional<QueryTemplate> query_template = ParseTemplate(sql);
  if (!query_template) return false;
  size_t depth = 0;  // of the parentheses from the outermost COLUMNS on
  for (const std::string& fragment : query_template->fragments) {
    bool follows_keyword = false;
    for (const SqlToken& token : TokenizeSql(fragment)) {
      if (token.Matches("(") && (depth > 0 || follows_keyword)) ++depth;
      if (token.Matches(")") && depth > 0) --depth;
      follows_keyword = token.Matches("columns");
    }
    if (depth > 0) return true;
  }
  return false;
}

// A policy, and the database that binds queries under it.
class PolicyBinder {
 public:
  explicit PolicyBinder(Federation federation)
      : catalog_{std::move(federation)}, database_(catalog_), federation_without_rules_(catalog_.federation) {
    for (auto& [name, table] : federation_without_rules_.tables) table.disclosure_rules.clear();
  }

  const Federation& GetFederation() const { return catalog_.federation; }

  // std::nullopt if `sql` is invalid under this policy.
  std::optional<ScannedColumns> FindReadColumns(const std::string& sql) {
    const auto [entry, is_new] = read_columns_.try_emplace(sql);
    if (is_new) {
      CatchRefusal([&] {
        entry->second =
            BindQuery(database_, federation_without_rules_, BindExampleArguments({{"", sql}}, {})[0].sql)
                .read_columns;
        if (!SelectsColumnsByArgument(sql)) return;
        for (auto& [table, columns] : *entry->second) {
          for (size_t index = 0; index < catalog_.federation.tables.at(table).columns.size(); ++index)
            columns.insert(index);
        }
      });
    }
    return entry->second;
  }

 private:
  const Catalog catalog_;
  PublicDatabase database_;
  Federation federation_without_rules_;  // KeepsApproval compares the columns of disclosure rules by name
  std::map<std::string, std::optional<ScannedColumns>> read_columns_;  // by text
};

bool KeepsQueryApproval(PolicyBinder& before, PolicyBinder& after, const std::string& sql) {
  const std::optional<ScannedColumns> columns = after.FindReadColumns(sql);
  return columns && columns == before.FindReadColumns(sql) &&
         KeepsApproval(before.GetFederation(), after.GetFederation(), *columns);
}

// Whether no query that is valid under `before` can be affected.
bool KeepsEveryApproval(const Federation& before, const Federation& after) {
  ScannedColumns columns;
  for (const auto& [name, table] : before.tables) {
    if (!after.tables.contains(name) || after.tables.at(name).columns.size() != table.columns.size())
      return false;
    for (size_t index = 0; index < table.columns.size(); ++index) columns[name].insert(index);
  }
  return KeepsApproval(before, after, columns);
}

// Whether `owner` becomes an owner of an existing table that does not set allow_row_level_release.
bool JoinsHiddenTable(const Federation& before, const Federation& after, const std::string& owner) {
  return std::ranges::any_of(after.tables, [&](const auto& entry) {
    const auto& [name, table] = entry;
    return !table.allow_row_level_release && std::ranges::count(table.owners, owner) > 0 &&
           before.tables.contains(name) && std::ranges::count(before.tables.at(name).owners, owner) == 0;
  });
}

class CarryOverJudge {
 public:
  explicit CarryOverJudge(const CoordinatorContext& context) : context_(context) {}

  // Each Judge function returns std::nullopt if it lacks what it needs.
  std::optional<bool> JudgeSnapshot(const LoggedSnapshot& snapshot) {
    std::optional<bool> verdict = false;
    for (const std::string& hash : snapshot.policy_hashes) {
      const PolicyBinder* before = FindPolicy(hash);
      if (before == nullptr) {
        verdict.reset();
      } else if (KeepsSnapshots(before->GetFederation(), context_.federation, snapshot.record->table,
                                snapshot.owner)) {
        return true;
      }
    }
    return verdict;
  }

  std::optional<bool> JudgeApproval(const Approval& approval) {
    PolicyBinder* before = FindPolicy(approval.policy_hash);
    if (before == nullptr) return std::nullopt;
    // Such an approval leaves the recipient's inputs free.
    if (!approval.query.reads_hidden_rows &&
        JoinsHiddenTable(before->GetFederation(), context_.federation, approval.owner))
      return false;
    if (KeepsEveryApproval(before->GetFederation(), context_.federation)) return true;
    if (!KeepsApproval(before->GetFederation(), context_.federation, {})) return false;
    const std::string& sql = FindText(approval);
    if (sql.empty()) return std::nullopt;
    return KeepsQueryApproval(*before, *FindPolicy(context_.federation.policy_hash), sql);
  }

 private:
  // Empty for an approval of format 1, until a batch lists its query.
  const std::string& FindText(const Approval& approval) {
    if (!texts_) {
      texts_.emplace();
      for (const ApprovalInfo& info : ListApprovals(context_)) {
        if (info.state == "requested" || info.sql.empty()) continue;
        for (const std::string& query_id : info.query_ids) (*texts_)[query_id] = info.sql;
      }
    }
    return (*texts_)[approval.query.query_id];
  }

  // Null if no coordinator has the policy.
  PolicyBinder* FindPolicy(const std::string& hash) {
    if (!policies_.contains(hash)) {
      std::optional<Federation> federation = FindEarlierPolicy(context_, hash);
      policies_[hash] = federation ? std::make_unique<PolicyBinder>(std::move(*federation)) : nullptr;
    }
    return policies_.at(hash).get();
  }

  const CoordinatorContext& context_;
  std::optional<std::map<std::string, std::string>> texts_;        // by unabbreviated ID
  std::map<std::string, std::unique_ptr<PolicyBinder>> policies_;  // by hash
};

}  // namespace

CarryOverCandidates ListCarryOverCandidates(const LogState& state, const std::string& organization,
                                            const std::string& policy_hash) {
  CarryOverCandidates candidates;
  for (const auto& [version, snapshot] : state.GetSnapshots()) {
    // The sizes of an approved query are measured with the public tables of its approval, even if they are
    // dropped.
    if (snapshot.owner == organization && !snapshot.policy_hashes.contains(policy_hash) &&
        (!snapshot.is_dropped || snapshot.record->IsPublic()))
      candidates.snapshots[version] = snapshot;
  }
  for (const Approval* approval : state.GetApprovals().ListApprovals("")) {
    if (approval->owner == organization && approval->policy_hash != policy_hash && !approval->is_ended)
      candidates.approvals.push_back(*approval);
  }
  return candidates;
}

CarryOverVerdicts JudgeCandidates(const CoordinatorContext& context, const CarryOverCandidates& candidates) {
  CarryOverJudge judge(context);
  CarryOverVerdicts verdicts;
  for (const auto& [version, snapshot] : candidates.snapshots) {
    const std::optional<bool> is_kept = judge.JudgeSnapshot(snapshot);
    if (is_kept == true) verdicts.versions.insert(version);
    if (!is_kept && !snapshot.is_dropped) verdicts.unjudged_versions.insert(version);
  }
  verdicts.is_complete = verdicts.unjudged_versions.empty();
  for (const Approval& approval : candidates.approvals) {
    const CarriedApproval key{approval.query.sql_hash, approval.recipient, approval.policy_hash};
    const bool is_carried = context.log.ReadState([&](const LogState& state) {
      return state.GetApprovals().FindApproval(approval.owner, key.sql_hash, key.recipient,
                                               context.federation.policy_hash) != nullptr;
    });
    const std::optional<bool> is_kept = is_carried ? std::optional(false) : judge.JudgeApproval(approval);
    if (is_kept == true) verdicts.approvals.push_back(key);
    if (is_kept) verdicts.judged_approvals.push_back(key);
    verdicts.is_complete &= is_kept.has_value();
  }
  return verdicts;
}

bool KeepsAllApprovals(const Federation& before, const Federation& after,
                       const std::vector<std::string>& texts) {
  PolicyBinder old_binder(before);
  PolicyBinder new_binder(after);
  return std::ranges::all_of(
      texts, [&](const std::string& sql) { return KeepsQueryApproval(old_binder, new_binder, sql); });
}

std::set<size_t> ListUnaffectedQueries(const CoordinatorContext& context, const BatchRecord& batch,
                                       std::set<size_t> queries) {
  if (queries.empty() || batch.policy_hash == context.federation.policy_hash) return {};
  std::optional<Federation> earlier_policy = FindEarlierPolicy(context, batch.policy_hash);
  if (!earlier_policy) return {};
  // A rerun publishes no size, and its query has passed the earlier row-level check.
  earlier_policy->size_disclosure = context.federation.size_disclosure;
  for (auto& [name, table] : earlier_policy->tables) {
    if (context.federation.tables.contains(name))
      table.allow_row_level_release = context.federation.tables.at(name).allow_row_level_release;
  }
  PolicyBinder before(std::move(*earlier_policy));
  PolicyBinder after(context.federation);
  std::erase_if(queries, [&](size_t query) {
    return query >= batch.queries.size() || batch.queries[query].refusal ||
           !KeepsQueryApproval(before, after, batch.queries[query].sql);
  });
  return queries;
}

std::set<std::string> ListAwaitedCoordinators(const CoordinatorContext& context,
                                              const std::set<std::string>& tables,
                                              const std::set<std::string>& absent_owners) {
  const Federation& federation = context.federation;
  std::map<std::string, std::set<std::string>> tables_by_owner;
  for (const std::string& name : tables) {
    const TableDefinition& table = federation.tables.at(name);
    if (table.is_public) tables_by_owner[table.publisher].insert(name);
    for (const std::string& owner : table.owners) {
      if (!absent_owners.contains(owner)) tables_by_owner[owner].insert(name);
    }
  }
  return context.log.ReadState([&](const LogState& state) {
    std::set<std::string> names;
    for (const auto& [owner, own_tables] : tables_by_owner) {
      const PolicyActivation& activation = state.GetPolicyChanges().GetActivation(owner);
      const bool is_activated = activation.policy_hash == federation.policy_hash;
      if (is_activated && activation.is_settled) continue;
      const CarryOverCandidates candidates = ListCarryOverCandidates(state, owner, federation.policy_hash);
      const auto is_read = [&](const LoggedSnapshot& snapshot) {
        return !snapshot.is_dropped && own_tables.contains(snapshot.record->table);
      };
      const auto is_private = [&](const std::string& name) { return !federation.tables.at(name).is_public; };
      // An approval that also holds under the running policy needs nothing more.
      const auto is_missing = [&](const Approval& approval) {
        return state.GetApprovals().FindApproval(owner, approval.query.sql_hash, approval.recipient,
                                                 federation.policy_hash) == nullptr;
      };
      if (std::ranges::none_of(candidates.snapshots | std::views::values, is_read) &&
          (std::ranges::none_of(own_tables, is_private) ||
           std::ranges::none_of(candidates.approvals, is_missing)))
        continue;
      std::set<std::string> parties = state.GetPolicyChanges().ListDissentingParties(federation.policy_hash);
      names.merge(is_activated && !parties.empty() ? parties : std::set{owner});
    }
    return names;
  });
}

void CheckCarryOvers(const CoordinatorContext& context, const std::set<std::string>& absent_owners,
                     const std::vector<QueryText>& queries, const QueryArguments& arguments) {
  const auto all_tables = std::views::keys(context.federation.tables);
  std::set<std::string> names =
      ListAwaitedCoordinators(context, {all_tables.begin(), all_tables.end()}, absent_owners);
  if (!names.empty() && !queries.empty())
    names = ListAwaitedCoordinators(context, ListRequestedTables(context.federation, queries, arguments),
                                    absent_owners);
  if (!names.empty())
    throw EnvironmentError(
        fmt::format("the new policy is waiting for the coordinator of {}", fmt::join(names, ", ")));
}

}  // namespace tercet
