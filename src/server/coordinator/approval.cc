#include "server/coordinator/approval.h"

#include <format>

#include "common/crypto.h"
#include "server/coordinator/logged_catalog.h"
#include "server/request_validation.h"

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

  std::vector<ApprovalReport> reports;
  for (size_t index = 0; index < request.queries.size(); ++index) {
    const QueryText& query = request.queries[index];
    ApprovalReport& report = reports.emplace_back(MakeReport(context, plan.queries.at(index), versions));
    report.name = query.name;
    report.recipient = record.recipient;
    if (request.pins_inputs && !report.refusal) report.refusal = DescribeUnpinnableInput(report.inputs);
    if (report.refusal || !report.is_required) continue;
    record.queries.push_back(
        {query.name, ComputeSha256Hex(query.sql), request.pins_inputs ? report.inputs : SnapshotVersions{}});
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
  }
  context.log.CommitRecord(record, kLogTimeout);
  return unapproved_names;
}

}  // namespace tercet
