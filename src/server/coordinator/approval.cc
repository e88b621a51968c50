#include "server/coordinator/approval.h"

#include <format>

#include "common/crypto.h"
#include "plan/public_database.h"
#include "server/coordinator/logged_catalog.h"
#include "server/request_validation.h"
#include "server/sql_tokens.h"

namespace tercet {
namespace {

// An approval stands across nights, so it does not wait for a late owner's first snapshot. The disclosures
// follow from the policy; a manifest affects only the cost.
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
  ApprovalReport report{.refusal = plan.refusal, .disclosures = plan.disclosures};
  for (const std::string& name : plan.tables) {
    const TableDefinition& table = context.federation.tables.at(name);
    std::map<std::string, uint64_t>& parts = report.inputs[name];
    if (versions.contains(name)) parts = versions.at(name);
    for (const std::string& owner : table.owners) parts.emplace(owner, 0);
    report.is_required |= !table.is_public && parts.contains(context.organization);
  }
  return report;
}

std::optional<std::string> DescribeUnpinnableInput(const SnapshotVersions& inputs) {
  for (const auto& [table, parts] : inputs) {
    for (const auto& [owner, version] : parts) {
      if (version == 0)
        return std::format("cannot pin the inputs: {} has no snapshot of table {}", owner, table);
    }
  }
  return std::nullopt;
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

size_t CountApprovals(const CoordinatorContext& context, const std::string& sql) {
  const std::string sql_hash = ComputeSha256Hex(sql);
  return context.log.ReadState([&](const LogState& state) {
    return std::ranges::count_if(context.federation.organizations, [&](const auto& organization) {
      return state.HasApproval(organization.first, sql_hash, context.organization);
    });
  });
}

}  // namespace

std::vector<ApprovalReport> ApproveQueries(const CoordinatorContext& context,
                                           const ApprovalRequest& request) {
  ValidateQueries(request.queries);
  ApprovalRecord record{context.federation.policy_hash,
                        ResolveRecipient(context.federation, request.recipient)};
  context.log.CatchUp(kLogTimeout);
  record.base_index = context.log.GetIndex();
  const SnapshotVersions versions = SelectVersions(context);
  Catalog catalog = MakeCatalog(context.federation, LoadCatalogContent(context, versions));
  AddPlaceholderManifests(catalog);
  const BatchPlan plan = CompileBatch(catalog, request.queries, {.recipient = record.recipient});

  PublicDatabase database(Catalog{});
  std::vector<ApprovalReport> reports;
  for (size_t index = 0; index < request.queries.size(); ++index) {
    const QueryText& query = request.queries[index];
    ApprovalReport& report = reports.emplace_back(MakeReport(context, plan.queries.at(index), versions));
    report.name = query.name;
    report.recipient = record.recipient;
    if (request.pins_inputs && !report.refusal) report.refusal = DescribeUnpinnableInput(report.inputs);
    if (report.refusal || !report.is_required) continue;
    for (const std::string& sql : ListCoveredTexts(database, query.sql)) {
      record.queries.push_back(
          {query.name, ComputeSha256Hex(sql), request.pins_inputs ? report.inputs : SnapshotVersions{}});
    }
  }
  if (!request.is_dry_run && !record.queries.empty()) context.log.CommitRecord(record, kLogTimeout);
  return reports;
}

std::vector<std::string> RevokeQueries(const CoordinatorContext& context, const RevocationRequest& request) {
  ValidateQueries(request.queries);
  RevocationRecord record{ResolveRecipient(context.federation, request.recipient)};
  record.base_index = context.log.GetIndex();
  std::vector<std::string> unapproved_names;
  for (const QueryText& query : request.queries) {
    const std::string& sql_hash = record.sql_hashes.emplace_back(ComputeSha256Hex(query.sql));
    const bool is_approved = context.log.ReadState([&](const LogState& state) {
      return state.HasApproval(context.organization, sql_hash, record.recipient);
    });
    if (!is_approved) unapproved_names.push_back(query.name);
    record.sql_hashes.push_back(ComputeSha256Hex(NormalizeSql(query.sql)));
  }
  context.log.CommitRecord(record, kLogTimeout);
  return unapproved_names;
}

QueryText SelectApprovedText(const CoordinatorContext& context, const QueryText& query,
                             const std::string& batch_id) {
  context.log.CatchUp(kLogTimeout);
  const std::string normalized = NormalizeSql(query.sql);
  if (const std::optional<LoggedBatch> batch = context.FindBatch(batch_id)) {
    const BatchQuery& logged_query = batch->record->queries.at(0);
    if (NormalizeSql(logged_query.sql) == normalized) return {logged_query.name, logged_query.sql};
  }
  if (CountApprovals(context, query.sql) > CountApprovals(context, normalized)) return query;
  return {query.name, normalized};
}

}  // namespace tercet
