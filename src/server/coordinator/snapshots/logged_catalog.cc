#include "server/coordinator/snapshots/logged_catalog.h"

#include <fmt/format.h>

#include "catalog/policy_change.h"
#include "server/api/request_validation.h"
#include "server/coordinator/policy/pending_policy.h"
#include "server/coordinator/policy/policy_lookup.h"
#include "server/coordinator/policy/policy_service.h"
#include "server/sql/template_meaning.h"

namespace tercet {
namespace {

// Exempts `batch`, which may be a rerun or not be logged yet, from the rules that followed its acceptance.
void ApplyAcceptedFormat(const LogState& state, const BatchRecord& batch, CompileOptions& options) {
  const auto accepted = state.GetBatches().find(batch.rerun_of.empty() ? batch.batch_id : batch.rerun_of);
  if (accepted == state.GetBatches().end() || accepted->second.format > 4) return;
  options.limits_answer_size = false;
  if (accepted->second.format != 4) return;
  for (const BatchQuery& query : accepted->second.record->queries) {
    if (!query.refusal && (query.feedback_recipients.empty() ? !query.allows_detail : !query.has_few_owners))
      options.earlier_queries.insert(query.name);
  }
}

CatalogContent LoadPolicyContent(const CoordinatorContext& context, const Federation& policy,
                                 const SnapshotVersions& versions, uint64_t size_index) {
  return context.log.ReadState([&](const LogState& state) {
    CatalogContent content;
    if (policy.size_disclosure == SizeDisclosure::kApprovedQueries)
      content.size_bounds = state.GetSizeRecords().SelectBounds(versions, size_index);
    for (const auto& [table, parts] : versions) {
      for (const auto& [owner, version] : parts) {
        const auto snapshot = state.GetSnapshots().find(version);
        if (snapshot == state.GetSnapshots().end() || !IsValidSnapshot(policy, snapshot->second)) {
          throw UserError(fmt::format("{} is not a valid snapshot of table {} at {}", version, table, owner));
        }
        const SnapshotRecord& record = *snapshot->second.record;
        if (record.public_rows) {
          content.public_rows[table] = *record.public_rows;
        } else if (record.public_segments) {
          content.public_statistics[table] = record.public_segments->statistics;
        } else {
          content.manifests[table][owner] = WidenManifest(record.manifest, policy.tables.at(record.table));
        }
      }
    }
    return content;
  });
}

}  // namespace

bool IsValidSnapshot(const Federation& federation, const LoggedSnapshot& snapshot) {
  const SnapshotRecord& record = *snapshot.record;
  const auto found = federation.tables.find(record.table);
  if (found == federation.tables.end() || !CanPublish(found->second, snapshot.owner)) return false;
  const TableDefinition& table = found->second;
  if (table.is_public) {
    if (record.public_segments)
      return !record.public_rows && record.public_segments->statistics.columns.size() == table.columns.size();
    return record.public_rows && std::ranges::all_of(*record.public_rows, [&](const SqlRow& row) {
             return row.size() == table.columns.size();
           });
  }
  return !record.IsPublic() && record.manifest.key_bounds.size() == table.keys.size() &&
         record.manifest.columns.size() <= table.columns.size();
}

SnapshotVersions SelectVersions(const CoordinatorContext& context, const SnapshotVersions& overrides,
                                const std::string& business_date) {
  return context.log.ReadState([&](const LogState& state) {
    state.CheckVersions(overrides, context.federation.policy_hash);
    SnapshotVersions versions;
    for (const auto& [table, parts] :
         state.GetLatestVersions(context.federation.policy_hash, business_date)) {
      for (const auto& [owner, version] : parts) {
        if (IsValidSnapshot(context.federation, state.GetSnapshots().at(version)))
          versions[table][owner] = version;
      }
    }
    for (const auto& [table, parts] : overrides) {
      for (const auto& [owner, version] : parts) versions[table][owner] = version;
    }
    return versions;
  });
}

std::optional<LoggedSnapshot> FindLatestSnapshot(const CoordinatorContext& context, const std::string& table,
                                                 const std::string& owner) {
  const std::map<std::string, uint64_t> parts = SelectVersions(context)[table];
  if (!parts.contains(owner)) return std::nullopt;
  return context.log.ReadState(
      [&](const LogState& state) { return state.GetSnapshots().at(parts.at(owner)); });
}

CatalogContent LoadCatalogContent(const CoordinatorContext& context, const SnapshotVersions& versions,
                                  uint64_t size_index) {
  return LoadPolicyContent(context, context.federation, versions, size_index);
}

CatalogContent LoadUserCatalog(const CoordinatorContext& context, const CatalogRequest& request) {
  if (request.policy_hash != context.federation.policy_hash) {
    throw UserError("the client's federation file or schema differs from the coordinator's");
  }
  context.log.CatchUp(kLogTimeout);
  CheckCarryOvers(context, /*absent_owners=*/{}, request.queries);
  CheckPendingAcceptance(context, request.queries, ResolveRecipient(context.federation, ""));
  return LoadCatalogContent(context, SelectVersions(context, request.versions), context.log.GetIndex());
}

void AddPlaceholderManifests(Catalog& catalog) {
  constexpr uint64_t kPlaceholderLength = 16;
  for (const auto& [name, table] : catalog.federation.tables) {
    Manifest manifest{.row_bound = RoundCountBound(0)};
    manifest.key_bounds.resize(table.keys.size(), manifest.row_bound);
    manifest.columns.resize(table.columns.size(), {.max_length = kPlaceholderLength});
    for (const std::string& owner : table.owners) catalog.manifests[name].emplace(owner, manifest);
  }
}

std::vector<size_t> ListPlannedQueries(const BatchRecord& batch) {
  std::vector<size_t> queries;
  for (size_t query = 0; query < batch.queries.size(); ++query) {
    if (!batch.queries[query].refusal) queries.push_back(query);
  }
  return queries;
}

std::set<std::string> ListAbsentOwners(const Federation& federation, const BatchRecord& batch,
                                       const std::vector<std::string>& tables) {
  std::set<std::string> owners;
  for (const std::string& table : tables) {
    std::ranges::set_intersection(GetTable(federation, table).owners, batch.absent_owners,
                                  std::inserter(owners, owners.end()));
  }
  return owners;
}

std::shared_ptr<const Federation> LoadBatchPolicy(const CoordinatorContext& context,
                                                  const BatchRecord& batch) {
  if (batch.earlier_policy_hash.empty()) return {std::shared_ptr<void>(), &context.federation};  // not owning
  const std::optional<Federation> earlier = FindEarlierPolicy(context, batch.earlier_policy_hash);
  if (!earlier) throw UserError("no coordinator has the policy that accepted the query");
  return std::make_shared<const Federation>(
      AdaptEarlierPolicy(MakeEarlierPolicy(*earlier), context.federation));
}

CompileInput MakeCompileInput(const CoordinatorContext& context, const BatchRecord& batch) {
  const std::shared_ptr<const Federation> policy = LoadBatchPolicy(context, batch);
  if (ResolveRecipient(*policy, batch.recipient) != batch.recipient) {
    throw UserError("the batch names no recipient");
  }
  CompileInput input{.catalog = LoadPolicyContent(context, *policy, batch.versions, batch.size_index),
                     .options = {.recipient = batch.recipient,
                                 .hash_seed = batch.hash_seed,
                                 .fingerprint_seed = batch.fingerprint_seed}};
  if (!batch.earlier_policy_hash.empty()) input.catalog.earlier_policy = MakeEarlierPolicy(*policy);
  input.options.absent_owners = batch.absent_owners;
  input.options.keeps_replaced_builder = batch.keeps_replaced_builder;
  for (const uint64_t divisor : {batch.sort_divisor, batch.partition_divisor}) {
    if (divisor == 0 || divisor > input.options.partition_rows)
      throw UserError("a divisor of the batch is out of range");
  }
  input.options.sort_divisor = batch.sort_divisor;
  input.options.partition_rows /= batch.partition_divisor;
  context.log.ReadState([&](const LogState& state) { ApplyAcceptedFormat(state, batch, input.options); });
  for (const size_t query : ListPlannedQueries(batch)) {
    if (batch.queries[query].absent_owners != ListAbsentOwners(*policy, batch, batch.queries[query].tables))
      throw UserError(batch.queries[query].name + " omits other owners than the log lists");
    const std::set<std::string> template_texts = context.log.ReadState([&](const LogState& state) {
      return state.GetApprovals().ListTemplateTexts(batch.queries[query].template_id);
    });
    for (const std::string& sql : template_texts)
      CheckRescaledArguments(*policy, sql, batch.queries[query].arguments);
    input.queries.push_back({batch.queries[query].name, batch.queries[query].sql});
    if (!batch.queries[query].allows_detail) input.options.guarded_queries.insert(batch.queries[query].name);
  }
  return input;
}

std::shared_ptr<const BatchPlan> RecompileBatch(const CoordinatorContext& context, const BatchRecord& batch) {
  if (batch.policy_hash != context.federation.policy_hash) return nullptr;
  std::shared_ptr<const BatchPlan> plan = context.plan_cache.CompilePlan(MakeCompileInput(context, batch));
  return plan->hash == batch.plan_hash ? plan : nullptr;
}

}  // namespace tercet
