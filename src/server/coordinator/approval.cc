#include "server/coordinator/approval.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/crypto.h"
#include "log/approval_rules.h"
#include "plan/public_database.h"
#include "server/api/request_validation.h"
#include "server/coordinator/approval_list.h"
#include "server/coordinator/logged_catalog.h"
#include "server/coordinator/policy_service.h"
#include "server/coordinator/release_history.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

// An approval stands across nights, so it does not wait for a late owner's first snapshot. The disclosures
// follow from the policy; each batch repeats the row-level check with the real manifests.
void AddPlaceholderManifests(Catalog& catalog) {
  constexpr uint64_t kPlaceholderLength = 16;
  for (const auto& [name, table] : catalog.federation.tables) {
    Manifest manifest{.row_bound = RoundCountBound(0)};
    manifest.key_bounds.resize(table.keys.size(), manifest.row_bound);
    manifest.columns.resize(table.columns.size(), {.max_length = kPlaceholderLength});
    for (const std::string& owner : table.owners) catalog.manifests[name].emplace(owner, manifest);
  }
}

ApprovalReport MakeReport(const CoordinatorContext& context, const QueryPlan& plan,
                          const SnapshotVersions& versions) {
  ApprovalReport report{.refusal = plan.refusal, .disclosures = plan.disclosures, .cost = plan.cost};
  for (const std::string& name : plan.tables) {
    const TableDefinition& table = context.federation.tables.at(name);
    std::map<std::string, uint64_t>& parts = report.inputs[name];
    if (versions.contains(name)) parts = versions.at(name);
    for (const std::string& owner : table.owners) parts.emplace(owner, 0);
    report.is_required |= !table.is_public && parts.contains(context.organization);
  }
  return report;
}

SnapshotVersions SelectPinnedVersions(const ApprovalReport& report, PinnedInputs pinned_inputs) {
  SnapshotVersions versions;
  if (pinned_inputs == PinnedInputs::kNone) return versions;
  for (const auto& [table, parts] : report.inputs) {
    for (const auto& [owner, version] : parts) {
      if (pinned_inputs == PinnedInputs::kOfRecipient && owner != report.recipient) continue;
      if (version == 0)
        throw UserError(fmt::format("cannot pin the inputs: {} has no snapshot of table {}", owner, table));
      versions[table][owner] = version;
    }
  }
  return versions;
}

nlohmann::json ParseWithoutLocations(PublicDatabase& database, const std::string& sql) {
  return nlohmann::json::parse(database.SerializeSyntaxTree(sql), [](int, nlohmann::json::parse_event_t event,
                                                                     const nlohmann::json& value) {
    return event != nlohmann::json::parse_event_t::key || value != "query_location";
  });
}

// The texts that an approval of `sql` covers. DuckDB's parser, not NormalizeSql, decides what is equivalent.
std::vector<std::string> ListCoveredTexts(PublicDatabase& database, const std::string& sql) {
  const std::string normalized = NormalizeSql(sql);
  if (normalized == sql ||
      ParseWithoutLocations(database, normalized) != ParseWithoutLocations(database, sql))
    return {sql};
  return {sql, normalized};
}

// The hashes of this organization's approved texts, by query ID.
std::map<std::string, std::set<std::string>> ListApprovedHashes(const CoordinatorContext& context,
                                                                const std::string& recipient) {
  return context.log.ReadState([&](const LogState& state) {
    std::map<std::string, std::set<std::string>> hashes;
    for (const Approval* approval : state.GetApprovals().ListApprovals("")) {
      if (approval->owner == context.organization && approval->recipient == recipient)
        hashes[approval->query.query_id].insert(approval->query.sql_hash);
    }
    return hashes;
  });
}

bool IsApproved(const CoordinatorContext& context, const std::string& sql_hash,
                const ApprovalRecord& record) {
  return context.log.ReadState([&](const LogState& state) {
    const Approval* approval = state.GetApprovals().FindApproval(context.organization, sql_hash,
                                                                 record.recipient, record.policy_hash);
    return approval != nullptr && !approval->IsExpiredAt(std::time(nullptr));
  });
}

// What approving `query` now consents to, if this organization's current snapshots already have an answer.
std::optional<std::string> DescribeConsent(const CoordinatorContext& context, const ApprovedQuery& query,
                                           const ApprovalReport& report) {
  if (context.organization == report.recipient) return std::nullopt;
  const BatchRecord batch{.recipient = report.recipient, .versions = report.inputs};
  BatchQuery run;
  for (const auto& [table, parts] : report.inputs) run.tables.push_back(table);
  return context.log.ReadState([&](const LogState& state) -> std::optional<std::string> {
    const std::vector<QueryRun> runs =
        state.ListRuns({.owner = context.organization, .query = query}, batch, run);
    if (runs.empty()) return std::nullopt;
    const BatchRecord& previous = *runs.back().batch->record;
    std::vector<std::string> changes =
        DescribeVersionChanges(SelectInputs(previous, runs.back().GetQuery(), report.recipient),
                               SelectInputs(batch, run, report.recipient));
    if (query.query_template) changes.emplace_back("arguments");
    if (changes.empty()) return std::nullopt;
    return fmt::format(
        "Approving now permits a second answer on the snapshots of {} that batch {} read, with other {}. "
        "Their difference can isolate an individual.",
        context.organization, previous.batch_id, fmt::join(changes, ", "));
  });
}

void ValidateTerms(const CoordinatorContext& context, const ApprovalTerms& terms) {
  if (terms.expiry_time != 0 && terms.expiry_time <= std::time(nullptr))
    throw UserError(fmt::format("the expiry time {} has passed", FormatUnixTime(terms.expiry_time)));
  ValidateOrganizations(context.federation, terms.absent_owners);
  for (const uint64_t version : terms.superseded_versions) {
    if (!context.log.ReadState([&](const LogState& state) { return state.GetSnapshots().contains(version); }))
      throw UserError(fmt::format("there is no snapshot {}; see `tercet snapshot list`", version));
  }
}

// A template is compiled with example arguments. An invalid one stays unbound, and is refused.
std::vector<QueryText> BindValidTemplates(std::vector<QueryText> queries) {
  for (QueryText& query : queries) {
    try {
      query = BindExampleArguments({query}, {})[0];
    } catch (const UserError&) {
      continue;
    }
  }
  return queries;
}

// Adds the texts that an approval of `query` covers to `record`. They include those of `approved_hashes`, so
// that one set of terms holds for all. Throws UserError if `query` cannot be approved.
void AddApproval(const CoordinatorContext& context, PublicDatabase& database, const QueryText& query,
                 PinnedInputs pinned_inputs, std::map<std::string, std::set<std::string>>& approved_hashes,
                 ApprovalReport& report, ApprovalRecord& record) {
  ApprovedQuery approved{.name = query.name, .query_template = ParseTemplate(query.sql)};
  std::vector<std::string> hashes;
  if (approved.query_template) {
    approved.query_template->SelectArguments(approved.query_template->AddExampleArguments());
    hashes.push_back(approved.query_template->ComputeId());
  }
  if (report.refusal) return;
  if (hashes.empty())
    std::ranges::transform(ListCoveredTexts(database, query.sql), std::back_inserter(hashes),
                           ComputeSha256Hex);
  approved.query_id = hashes.back();
  approved.required_versions = SelectPinnedVersions(report, pinned_inputs);
  report.id = AbbreviateQueryId(approved.query_id);
  if (!report.is_required) return;
  if (const auto consent = DescribeConsent(context, approved, report)) report.disclosures.push_back(*consent);
  report.terms = DescribeTerms(approved, record.terms);
  report.is_approved = IsApproved(context, hashes.front(), record);
  approved_hashes[approved.query_id].insert(hashes.begin(), hashes.end());
  for (const std::string& sql_hash : approved_hashes[approved.query_id]) {
    approved.sql_hash = sql_hash;
    approved.sql = sql_hash == approved.query_id ? query.sql : "";
    record.queries.push_back(approved);
  }
}

}  // namespace

std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context,
                                           const ApprovalRequest& request) {
  ValidateQueries(request.queries);
  ApprovalRecord record{.policy_hash = context.federation.policy_hash,
                        .recipient = ResolveRecipient(context.federation, request.recipient),
                        .terms = request.terms};
  context.log.CatchUp(kLogTimeout);
  ValidateTerms(context, request.terms);
  CheckCarryOvers(context, request.terms.absent_owners);
  record.base_index = context.log.GetIndex();
  const SnapshotVersions versions = SelectVersions(context);
  Catalog catalog = MakeCatalog(context.federation, LoadCatalogContent(context, versions, record.base_index));
  AddPlaceholderManifests(catalog);
  const BatchPlan plan = CompileBatch(
      catalog, BindValidTemplates(request.queries),
      {.recipient = record.recipient,
       .defers_plan_refusals = context.federation.size_disclosure == SizeDisclosure::kApprovedQueries});

  PublicDatabase database(Catalog{});
  auto approved_hashes = ListApprovedHashes(context, record.recipient);
  std::vector<ApprovalReport> reports;
  for (size_t index = 0; index < request.queries.size(); ++index) {
    const QueryText& query = request.queries[index];
    ApprovalReport& report = reports.emplace_back(MakeReport(context, plan.queries.at(index), versions));
    report.name = query.name;
    report.recipient = record.recipient;
    report.sql = query.sql;
    try {
      AddApproval(context, database, query, request.pinned_inputs, approved_hashes, report, record);
      report.is_approved |= !request.is_dry_run && report.is_required;
    } catch (const UserError& error) {
      report.refusal = error.what();
    }
  }
  if (!request.is_dry_run && !record.queries.empty()) context.log.CommitRecord(record, kLogTimeout);
  return reports;
}

std::vector<std::string> RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request) {
  if (request.ids.empty() || !request.queries.empty()) ValidateQueries(request.queries);
  RevocationRecord record{ResolveRecipient(context.federation, request.recipient)};
  const std::vector<ApprovalInfo> infos =
      request.ids.empty() ? std::vector<ApprovalInfo>() : ListApprovals(context);
  record.base_index = context.log.GetIndex();
  const auto approved_hashes = ListApprovedHashes(context, record.recipient);
  const auto revoke_matches = [&](const auto& matches) {
    const size_t previous_count = record.sql_hashes.size();
    for (const auto& [query_id, hashes] : approved_hashes) {
      if (matches(query_id, hashes)) std::ranges::copy(hashes, std::back_inserter(record.sql_hashes));
    }
    return record.sql_hashes.size() > previous_count;
  };
  std::vector<std::string> unapproved_names;
  for (const QueryText& query : request.queries) {
    const std::string sql_hash = record.sql_hashes.emplace_back(ComputeSha256Hex(query.sql));
    const std::string own_id = record.sql_hashes.emplace_back(ComputeQueryId(query.sql));
    if (!revoke_matches([&](const auto& query_id, const auto& hashes) {
          return query_id == own_id || hashes.contains(sql_hash);
        }))
      unapproved_names.push_back(query.name);
  }
  for (const std::string& id : request.ids) {
    if (revoke_matches([&](const auto& query_id, const auto&) { return AbbreviateQueryId(query_id) == id; }))
      continue;
    const auto info = std::ranges::find_if(infos, [&](const ApprovalInfo& listed) {
      return listed.id == id && listed.recipient == record.recipient;
    });
    if (info == infos.end()) {
      unapproved_names.push_back(id);
    } else {
      record.sql_hashes.push_back(ComputeQueryId(info->sql));
    }
  }
  if (!record.sql_hashes.empty()) context.log.CommitRecord(record, kLogTimeout);
  return unapproved_names;
}

}  // namespace tercet
