#include "server/coordinator/batches/admission.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "common/build_id.h"
#include "common/crypto.h"
#include "compiler/search/trial.h"
#include "log/approval_rules.h"
#include "log/reruns.h"
#include "plan/hash_seed.h"
#include "server/api/request_validation.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/approvals/approval_list.h"
#include "server/coordinator/approvals/size_publisher.h"
#include "server/coordinator/batches/party_capacity.h"
#include "server/coordinator/late_owners/late_owner_service.h"
#include "server/coordinator/outputs/release_history.h"
#include "server/coordinator/policy/policy_adoption.h"
#include "server/coordinator/policy/policy_service.h"
#include "server/coordinator/snapshots/business_dates.h"
#include "server/coordinator/snapshots/logged_catalog.h"
#include "server/plans/query_screen.h"
#include "server/sql/query_identity.h"
#include "server/sql/refused_text.h"
#include "server/sql/template_meaning.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

// The log rejects a batch if a revocation, a drop or a batch of the same ID precedes it.
constexpr int kMaxAdmissionAttempts = 3;

// A hint, which affects only the time: nothing runs before the batch is in the log.
constexpr Method<BatchRecord, NoBody> kAnnounceBatch{
    {.name = "batch.announce", .sender_roles = {Role::kCoordinator}, .request_class = EgressClass::kControl}};

void SendHint(const CoordinatorContext& context, const Endpoint& endpoint, const MessageType& type,
              const Message& message) {
  context.transport.CallAsync(endpoint, type, message, [](const std::exception_ptr&, const Message&) {},
                              {kCallTimeout, context.stop_token});
}

std::shared_ptr<const BatchPlan> CompileWithFederation(const CoordinatorContext& context,
                                                       const BatchRecord& batch) {
  const Message message = EncodeBody(batch);
  for (const auto& [name, organization] : context.federation.organizations) {
    if (name != context.organization)
      SendHint(context, context.GetCoordinatorEndpoint(name), kAnnounceBatch.type, message);
  }
  return CompileWithWorkers(context, batch);
}

void RefuseUnlessApproved(const CoordinatorContext& context, const BatchRecord& batch, BatchQuery& query) {
  const auto objections = context.log.ReadState(
      [&](const LogState& state) { return ListObjections(state, batch, query, std::time(nullptr)); });
  std::map<std::string, std::vector<std::string>> owners_by_objection;
  for (const auto& [owner, objection] : objections) {
    query.awaited_owners.insert(owner);
    owners_by_objection[objection].push_back(owner);
  }
  for (const auto& [objection, owners] : owners_by_objection) {
    query.refusal = fmt::format("{}not approved by {} {}", query.refusal ? *query.refusal + "; " : "",
                                fmt::join(owners, ", "), objection);
  }
}

void RecordCompilation(const CoordinatorContext& context, const BatchRecord& batch, BatchQuery& query,
                       const std::vector<std::string>& tables, const std::optional<std::string>& refusal) {
  query.tables = tables;
  query.absent_owners = ListAbsentOwners(*LoadBatchPolicy(context, batch), batch, tables);
  query.refusal = refusal;
  if (!refusal && batch.rerun_of.empty()) RefuseUnlessApproved(context, batch, query);
}

// So that no node compiles a text in its own process unless a child process has, and its owners approve it.
void ScreenBatch(const CoordinatorContext& context, BatchRecord& batch) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(batch);
  CompileInput input = MakeCompileInput(context, batch);
  input.options.fingerprint_seed = 0;     // it decides no refusal, and differs between batches
  input.options.guarded_queries.clear();  // they follow from the approvals of the tables' owners
  const Catalog catalog = MakeCatalog(context.federation, input.catalog);
  std::vector<ScreenedQuery> results =
      ScreenQueries(catalog, input.queries, input.options, context.stop_token);
  for (size_t index = 0; index < results.size(); ++index) {
    BatchQuery& query = batch.queries[planned_queries[index]];
    query.tables = results[index].tables;
    query.feedback_recipients = results[index].feedback_recipients;
    query.has_few_owners = results[index].has_few_owners;
    // Detail has no guarded plan, so the owners that have not allowed it object.
    query.allows_detail = !results[index].refusal &&
                          (results[index].is_detail || context.log.ReadState([&](const LogState& state) {
                            return AllOwnersAllowDetail(state, batch, query);
                          }));
    RecordCompilation(context, batch, query, results[index].tables, results[index].refusal);
    if (!query.refusal && !query.allows_detail) input.options.guarded_queries.insert(query.name);
  }
  ScreenGuardedQueries(catalog, input.queries, input.options, results, context.stop_token);
  BatchSizeLimit size_limit;
  for (size_t index = 0; index < results.size(); ++index) {
    std::optional<std::string>& refusal = batch.queries[planned_queries[index]].refusal;
    if (!refusal) refusal = results[index].refusal;
    if (!refusal) refusal = size_limit.AddQuery(results[index].size);
  }
}

void SetPlanClaims(const CoordinatorContext& context, const BatchPlan& plan, BatchRecord& batch) {
  batch.has_replaced_party = context.federation.replacement.has_value();
  batch.plan_hash = plan.hash;
  batch.build_id = GetBuildId();
  batch.index_builders.clear();
  for (const HybridIndex& index : plan.hybrid_indexes) batch.index_builders.insert(index.organization);
  batch.is_partitioned =
      !plan.owner_groupings.empty() ||
      std::ranges::any_of(plan.program.stages, [](const Stage& stage) { return stage.partition_count > 1; });
}

// Compiles the queries that are not refused yet. Returns false if it refused another one or divided the
// tasks, so that the plan, which must be a function of the accepted queries alone, is obsolete.
bool PlanQueries(const CoordinatorContext& context, BatchRecord& batch) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(batch);
  batch.plan_hash.clear();
  if (planned_queries.empty()) return true;
  const std::shared_ptr<const BatchPlan> plan = CompileWithFederation(context, batch);
  SetPlanClaims(context, *plan, batch);
  for (size_t index = 0; index < planned_queries.size(); ++index) {
    const QueryPlan& query_plan = plan->queries.at(index);
    BatchQuery& query = batch.queries[planned_queries[index]];
    RecordCompilation(context, batch, query, query_plan.tables, query_plan.refusal);
    if (!query.refusal && batch.rerun_of.empty())
      query.refusal = FindExceededLimit(context.federation.limits, query_plan.cost, query_plan.steps);
    query.shared_rows = query.refusal ? 0 : query_plan.cost.shared_rows;
  }
  if (ListPlannedQueries(batch) == planned_queries && FitBatchToParties(context, plan, batch)) return true;
  // The other queries may fit without the division.
  if (ListPlannedQueries(batch) != planned_queries) batch.sort_divisor = batch.partition_divisor = 1;
  return false;
}

// Which owners must approve a query is known only after its compilation, so any one approval counts here.
bool HasOnlyReviewedTexts(const CoordinatorContext& context, const BatchRecord& batch) {
  return std::ranges::all_of(ListPlannedQueries(batch), [&](size_t query) {
    const std::string sql_hash = ComputeApprovalHash(batch.queries[query]);
    return context.log.ReadState([&](const LogState& state) {
      return std::ranges::any_of(context.federation.organizations, [&](const auto& organization) {
        return state.GetApprovals().HasApproval(organization.first, sql_hash, batch.recipient);
      });
    });
  });
}

uint64_t SelectHashSeed(const CoordinatorContext& context, bool is_rerun = false) {
  uint64_t random_seed = 0;
  FillRandomBytes(std::as_writable_bytes(std::span(&random_seed, 1)));
  // Concurrent first batches of this coordinator share their compilations only if their seeds are equal.
  static const uint64_t kInitialSeed = random_seed;
  return context.log.ReadState([&](const LogState& state) {
    const uint64_t seed = state.GetHashSeed().value_or(
        state.HasRetiredHashSeed() ? MakeReplacementSeed(random_seed) : kInitialSeed);
    // Coordinators draw different initial seeds, which all overflow alike.
    return is_rerun && !IsReplacementSeed(seed) ? MakeReplacementSeed(random_seed) : seed;
  });
}

// Nobody can predict it before the inputs and queries are fixed, so nobody can choose keys that collide. It
// is equal for a repeated batch, which therefore finds its plan in the cache.
uint64_t DeriveFingerprintSeed(const BatchRecord& batch) {
  static const std::string kSecret = [] {
    std::string bytes(32, '\0');
    FillRandomBytes(std::as_writable_bytes(std::span(bytes)));
    return bytes;
  }();
  std::string text = kSecret + nlohmann::json(batch.versions).dump();
  for (const BatchQuery& query : batch.queries) text += ComputeSha256(query.sql);
  return std::stoull(ComputeSha256Hex(text).substr(0, 16), nullptr, 16);
}

SnapshotVersions SelectBatchVersions(const CoordinatorContext& context, const BatchRequest& request) {
  SnapshotVersions versions = SelectVersions(context, request.versions, request.business_date);
  for (auto& [table, parts] : versions) {
    if (GetTable(context.federation, table).is_public) continue;
    for (const std::string& owner : request.absent_owners) parts.erase(owner);
  }
  return versions;
}

void CheckDeliveries(const BatchRequest& request, const std::vector<std::string>& missing) {
  if (!missing.empty())
    throw UserError(
        fmt::format("deliveries for {} are missing: {}", request.business_date, fmt::join(missing, ", ")));
}

QueryArguments ListArguments(const BatchRequest& request) {
  QueryArguments arguments = request.arguments;
  if (!request.business_date.empty()) arguments.emplace(kBusinessDateParameter, request.business_date);
  return arguments;
}

// Binds the templates. Throws UserError if no query takes one of the arguments.
std::vector<BatchQuery> MakeBatchQueries(const CoordinatorContext& context, const BatchRequest& request) {
  QueryArguments unused_arguments = request.arguments;
  const QueryArguments arguments = ListArguments(request);
  std::vector<BatchQuery> queries;
  for (const QueryText& text : request.queries) {
    BatchQuery& query = queries.emplace_back(BatchQuery{text.name, text.sql});
    try {
      if (!IsValidUtf8(text.sql)) throw UserError("the SQL text is not UTF-8; convert the file");
      CheckNotRefusedText(text.sql);
      CheckWordBoundaries(text.sql);
      const std::optional<QueryTemplate> query_template = ParseTemplate(text.sql);
      CheckQuotedSpaces(query_template ? query_template->BindArguments(arguments) : text.sql);
      if (!query_template) continue;
      CheckArgumentDigits(context.federation, text.sql, query_template->SelectArguments(arguments));
      query.arguments = query_template->SelectArguments(arguments);
      query.sql = query_template->BindArguments(arguments);
      query.template_id = query_template->ComputeId();
      for (const auto& [name, value] : query.arguments) unused_arguments.erase(name);
    } catch (const UserError& error) {
      query.refusal = error.what();
      unused_arguments.clear();
    }
  }
  if (!unused_arguments.empty())
    throw UserError("no query has the parameter $" + unused_arguments.begin()->first);
  return queries;
}

BatchRequest AddOmittedOwners(BatchRequest request, const std::set<std::string>& omitted_owners) {
  request.absent_owners.insert(omitted_owners.begin(), omitted_owners.end());
  return request;
}

// `request` with only those of `queries` that are not refused.
BatchRequest RemoveRefusedQueries(BatchRequest request, const std::vector<BatchQuery>& queries) {
  std::erase_if(request.queries, [&](const QueryText& text) {
    return std::ranges::find(queries, text.name, &BatchQuery::name)->refusal.has_value();
  });
  return request;
}

// `queries` are those of MakeBatchQueries. Any that are refused stay so.
BatchRecord MakeBatchRecord(const CoordinatorContext& context, const BatchRequest& user_request,
                            std::vector<BatchQuery> queries, const LateOwnerDecision& decision) {
  CheckDeliveries(user_request, decision.missing_inputs);
  const BatchRequest request = AddOmittedOwners(user_request, decision.omitted_owners);
  BatchRecord batch{.batch_id = request.batch_id,
                    .policy_hash = context.federation.policy_hash,
                    .recipient = request.recipient,
                    .hash_seed = SelectHashSeed(context),
                    .versions = SelectBatchVersions(context, request),
                    .queries = std::move(queries),
                    .business_date = request.business_date,
                    .absent_owners = request.absent_owners,
                    .counts_absent_inputs = true,
                    .compares_table_parts = true,
                    .omitted_owners = decision.omitted_owners,
                    .compares_repeated_rows = true};
  for (const auto& [table, parts] : decision.stale_versions) {
    for (const auto& [owner, version] : parts) {
      // The owner may have delivered since the decision.
      if (FindVersion(batch.versions, table, owner) == version) batch.stale_parts[table].insert(owner);
    }
  }
  CheckDeliveries(request,
                  ListMissingInputs(context, RemoveRefusedQueries(user_request, batch.queries), batch));
  if (const auto owners = ListMeasuringOwners(context, &batch); !owners.empty())
    throw EnvironmentError(fmt::format("{}{}", kSizeBoundWaitMessage, fmt::join(owners, ", ")));
  if (context.federation.size_disclosure == SizeDisclosure::kApprovedQueries)
    batch.size_index = context.log.GetIndex();
  batch.fingerprint_seed = DeriveFingerprintSeed(batch);
  ScreenBatch(context, batch);
  for (bool is_final = false; !is_final;) is_final = PlanQueries(context, batch);
  // The first check omits a query whose child process has failed.
  CheckDeliveries(request, ListMissingInputs(context, batch));
  for (size_t index = 0; index < batch.queries.size(); ++index) {
    BatchQuery& query = batch.queries[index];
    if (!query.template_id.empty() && !query.awaited_owners.empty())
      query.template_sql = request.queries[index].sql;
  }
  return batch;
}

// A refused query makes no owner late. Some refusals are known only after the decision on late owners, which
// is therefore repeated without the refused queries that lack a delivery. It may have caused the other
// refusals.
BatchRecord DecideBatch(const CoordinatorContext& context, LateOwnerService& late_owners,
                        const BatchRequest& request) {
  const auto list_missing_deliveries = [&] {
    return ListMissingDeliveries(context, request.business_date, SelectBatchVersions(context, request),
                                 request.absent_owners);
  };
  std::vector<BatchQuery> queries = MakeBatchQueries(context, request);
  size_t initial_missing_count = list_missing_deliveries().size();
  for (BatchRequest deciding_request = request;;) {
    const LateOwnerDecision decision = late_owners.DecideInputs(deciding_request);
    BatchRecord batch = MakeBatchRecord(context, request, queries, decision);
    const std::vector<MissingDelivery> deliveries = list_missing_deliveries();
    // An earlier refusal can result from the omission of an owner that has delivered since.
    if (deliveries.size() < initial_missing_count &&
        deciding_request.queries.size() < request.queries.size()) {
      initial_missing_count = deliveries.size();
      queries = MakeBatchQueries(context, request);
      deciding_request = request;
      continue;
    }
    if (decision == LateOwnerDecision()) return batch;
    bool has_new_refusal = false;
    for (size_t index = 0; index < queries.size(); ++index) {
      const BatchQuery& query = batch.queries[index];
      const auto is_read = [&](const MissingDelivery& delivery) {
        return std::ranges::count(query.tables, delivery.table) > 0;
      };
      // A query that does not compile lists no tables.
      if (!query.refusal || queries[index].refusal ||
          (!query.tables.empty() && std::ranges::none_of(deliveries, is_read)))
        continue;
      queries[index] = query;
      has_new_refusal = true;
    }
    deciding_request = RemoveRefusedQueries(request, queries);
    if (!has_new_refusal || deciding_request.queries.empty()) return batch;
  }
}

// Without the fields that record format 1 lacked, if they are empty, so that its batches can be repeated.
std::string HashRequest(const BatchRequest& request) {
  nlohmann::json fields = request;
  for (const char* name : {"arguments", "business_date", "absent_owners"}) {
    if (fields[name] == nlohmann::json(BatchRequest{})[name]) fields.erase(name);
  }
  fields["batch_id"] = RemoveBatchQualifier(request.batch_id);
  return ComputeSha256Hex(EncodeBody(fields).payload.GetBytes());
}

// A template counts without its permitted values, which a later approval may change.
std::string HashRequestByTemplateIds(BatchRequest request) {
  for (QueryText& query : request.queries) {
    CatchRefusal([&] {
      if (const auto query_template = ParseTemplate(query.sql)) query.sql = query_template->ComputeId();
    });
  }
  return HashRequest(request);
}

// The inputs of `batch` that a new batch for `request` would not read.
std::vector<std::string> ListReplacedInputs(const CoordinatorContext& context, const BatchRecord& batch,
                                            BatchRequest request) {
  const SnapshotVersions overrides = std::exchange(request.versions, {});
  BatchRecord current{.versions = SelectBatchVersions(context, request)};
  BatchQuery all_queries;
  for (const size_t query : ListPlannedQueries(batch))
    std::ranges::copy(batch.queries[query].tables, std::back_inserter(all_queries.tables));
  for (const std::string& table : all_queries.tables) current.versions[table];
  for (const auto& [table, parts] : overrides) {
    for (const auto& [owner, version] : parts) current.versions[table][owner] = version;
  }
  context.log.ReadState([&](const LogState& state) {
    for (auto& [table, parts] : current.versions) {
      std::erase_if(parts, [&](const auto& part) {
        const LoggedSnapshot& snapshot = state.GetSnapshots().at(part.second);
        return batch.omitted_owners.contains(part.first) && !snapshot.record->IsPublic() &&
               snapshot.log_index < state.GetBatches().at(batch.batch_id).log_index;
      });
    }
  });
  return DescribeVersionChanges(SelectInputs(batch, all_queries), SelectInputs(current, all_queries));
}

// std::nullopt if `batch` is another organization's, and not what `request` would run.
std::optional<Admission> RepeatBatch(const CoordinatorContext& context, const LoggedBatch& batch,
                                     const BatchRequest& request, const std::string& request_hash) {
  const bool is_own =
      batch.IsNamedBy(context.organization) || request.batch_id.find('@') != std::string::npos;
  // Up to record format 2, the hash covered the whole file of a template.
  if (batch.record->request_hash != request_hash && batch.record->request_hash != HashRequest(request)) {
    if (!is_own) return std::nullopt;
    throw UserError(
        fmt::format("batch {} exists with other queries, recipient or versions; choose another batch ID",
                    request.batch_id));
  }
  const std::vector<std::string> replaced = ListReplacedInputs(context, *batch.record, request);
  const auto is_unanswered = [](const QueryOutcome& outcome) { return !outcome.message.empty(); };
  if (!is_own && (!replaced.empty() || batch.is_purged || std::ranges::any_of(batch.outcomes, is_unanswered)))
    return std::nullopt;
  try {
    // Without the record, a repetition after the next delivery would start another batch.
    if (!is_own) context.log.CommitRecord(BatchAliasRecord{batch.record->batch_id}, kLogTimeout);
  } catch (const UserError&) {
    return std::nullopt;  // a concurrent request has logged a batch of this organization
  }
  std::string warning = fmt::format("batch {} was already accepted at {}, and does not run again",
                                    request.batch_id, FormatUnixTime(batch.unix_time));
  if (!replaced.empty())
    warning +=
        fmt::format("; its answers predate {}, which only a new batch ID reads", fmt::join(replaced, ", "));
  return Admission{batch, warning};
}

// The batch that `request` repeats. Otherwise sets `logged_id` to an ID that is free.
std::optional<Admission> FindRepeatedBatch(const CoordinatorContext& context, const BatchRequest& request,
                                           const std::string& request_hash, std::string& logged_id) {
  const std::optional<LoggedBatch> batch = context.FindBatch(context.ResolveBatchId(request.batch_id));
  logged_id = batch ? QualifyBatchId(request.batch_id, context.organization) : request.batch_id;
  return batch ? RepeatBatch(context, *batch, request, request_hash) : std::nullopt;
}

// Sets the recipient. A repetition of a batch of an earlier policy may name organizations that have left
// since.
BatchRequest ResolveOrganizations(const CoordinatorContext& context, BatchRequest request) {
  const std::optional<LoggedBatch> batch = context.FindBatch(context.ResolveBatchId(request.batch_id));
  if (batch && batch->IsNamedBy(context.organization) &&
      batch->record->policy_hash != context.federation.policy_hash) {
    if (request.recipient.empty()) request.recipient = batch->record->recipient;
    return request;
  }
  if (!batch) CheckNoPendingPolicy(context);  // it may add the recipient
  ValidateOrganizations(context.federation, request.absent_owners);
  request.recipient = ResolveRecipient(context.federation, request.recipient);
  return request;
}

// The record of a rerun, without its plan. It lists only the snapshots that are still usable.
BatchRecord MakeRerunRecord(const CoordinatorContext& context, const LoggedBatch& original,
                            const std::set<size_t>& queries, const std::string& earlier_policy_hash) {
  BatchRecord rerun = *original.record;
  rerun.rerun_of = rerun.batch_id;
  rerun.rerun_queries = queries;
  rerun.policy_hash = context.federation.policy_hash;
  rerun.earlier_policy_hash = earlier_policy_hash;
  rerun.hash_seed = SelectHashSeed(context, /*is_rerun=*/true);
  const std::string first_id = fmt::format("{}{}", kRerunIdPrefix, original.log_index);
  rerun.batch_id = first_id;
  for (int number = 2; context.FindBatch(rerun.batch_id); ++number)
    rerun.batch_id = fmt::format("{}.{}", first_id, number);
  for (size_t index = 0; index < rerun.queries.size(); ++index) {
    if (!queries.contains(index))
      rerun.queries[index] = {.name = rerun.queries[index].name, .refusal = "it does not run again"};
  }
  const std::shared_ptr<const Federation> policy = LoadBatchPolicy(context, rerun);
  context.log.ReadState([&](const LogState& state) {
    for (auto& [table, parts] : rerun.versions) {
      std::erase_if(parts, [&](const auto& part) {
        const LoggedSnapshot& snapshot = state.GetSnapshots().at(part.second);
        const bool has_supplier =
            snapshot.record->public_rows || context.federation.organizations.contains(snapshot.owner);
        return snapshot.is_dropped || !snapshot.policy_hashes.contains(policy->policy_hash) ||
               !IsValidSnapshot(*policy, snapshot) || !has_supplier;
      });
    }
  });
  return rerun;
}

// Returns whether the log accepts all queries of `rerun` that were not refused yet.
bool RefuseObjectedQueries(const CoordinatorContext& context, BatchRecord& rerun) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(rerun);
  context.log.ReadState([&](const LogState& state) {
    for (const size_t query : planned_queries)
      rerun.queries[query].refusal = FindRerunObjection(state, rerun, query);
  });
  return ListPlannedQueries(rerun) == planned_queries;
}

// Refuses the queries of `rerun` that cannot run.
void PlanRerun(const CoordinatorContext& context, BatchRecord& rerun) {
  try {
    RefuseObjectedQueries(context, rerun);
    for (bool is_final = false; !is_final;)
      is_final = PlanQueries(context, rerun) && RefuseObjectedQueries(context, rerun);
  } catch (const UserError& error) {
    for (const size_t query : ListPlannedQueries(rerun)) rerun.queries[query].refusal = error.what();
  }
}

// Whether `earlier` permits shares at every party that can come to compute under `running`.
bool NamesAllParties(const Federation& earlier, const Federation& running) {
  const auto list_parties = [](const Federation& policy) {
    std::set<std::string> parties(policy.declared_parties.begin(), policy.declared_parties.end());
    if (!policy.standby_party.empty()) parties.insert(policy.standby_party);
    return parties;
  };
  return std::ranges::includes(list_parties(earlier), list_parties(running));
}

// The running policy may reveal less, so it applies if it affects none of `queries`. Otherwise the policy
// that accepted them does, unless fewer of them can run under it, or all can run under the running
// policy and a replacement could end the rerun under the earlier one.
BatchRecord DecideRerun(const CoordinatorContext& context, const LoggedBatch& original,
                        const std::set<size_t>& queries) {
  BatchRecord rerun = MakeRerunRecord(context, original, queries, /*earlier_policy_hash=*/"");
  rerun.unaffected_queries = ListUnaffectedQueries(context, *original.record, queries);
  PlanRerun(context, rerun);
  const size_t query_count = ListPlannedQueries(rerun).size();
  if (original.record->policy_hash == rerun.policy_hash ||
      (rerun.unaffected_queries == queries && query_count == queries.size()))
    return rerun;
  try {
    BatchRecord earlier_rerun = MakeRerunRecord(context, original, queries, original.record->policy_hash);
    if (query_count == queries.size() &&
        !NamesAllParties(*LoadBatchPolicy(context, earlier_rerun), context.federation))
      return rerun;
    PlanRerun(context, earlier_rerun);
    if (ListPlannedQueries(earlier_rerun).size() >= query_count) return earlier_rerun;
  } catch (const UserError& error) {
    spdlog::warn("event=earlier_policy_unusable batch={} cause={:?}", rerun.rerun_of, error.what());
  }
  return rerun;
}

}  // namespace

void ReplanBatch(const CoordinatorContext& context, BatchRecord batch) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(batch);
  const auto outcomes = context.GetBatch(batch.batch_id).outcomes;
  // A query that has an outcome needs no plan.
  const auto count_refusals = [&](const BatchPlan& plan) {
    size_t refusal_count = 0;
    for (size_t index = 0; index < planned_queries.size(); ++index) {
      if (plan.queries.at(index).refusal &&
          outcomes.at(planned_queries[index]).kind == QueryOutcome::Kind::kPending)
        ++refusal_count;
    }
    return refusal_count;
  };
  std::shared_ptr<const BatchPlan> plan = CompileWithWorkers(context, batch);
  // An outage fails no accepted query, so one that has no other plan waits for the replaced party.
  if (count_refusals(*plan) > 0) {
    batch.keeps_replaced_builder = true;
    const std::shared_ptr<const BatchPlan> fallback_plan = CompileWithWorkers(context, batch);
    batch.keeps_replaced_builder = count_refusals(*fallback_plan) < count_refusals(*plan);
    if (batch.keeps_replaced_builder) plan = fallback_plan;
  }
  SetPlanClaims(context, *plan, batch);
  context.log.CommitRecord(ReplanRecord{batch.batch_id, batch.plan_hash, batch.is_partitioned,
                                        batch.index_builders, batch.build_id, batch.keeps_replaced_builder},
                           kLogTimeout);
}

std::shared_ptr<const BatchPlan> CompileWithWorkers(const CoordinatorContext& context,
                                                    const BatchRecord& batch) {
  const CompileInput input = MakeCompileInput(context, batch);
  const Message message = EncodeBody(input);
  for (const WorkerAddress& worker : context.ListLiveWorkers()) {
    SendHint(context, {context.organization, worker.address}, kPrecompilePlan.type, message);
  }
  return context.plan_cache.CompilePlan(input);
}

void ServeBatchAnnouncements(const CoordinatorContext& context) {
  ServeMethod(context.transport, kAnnounceBatch, [&context](const BatchRecord& batch) {
    if (batch.policy_hash == context.federation.policy_hash && batch.earlier_policy_hash.empty() &&
        HasOnlyReviewedTexts(context, batch))
      CompileWithWorkers(context, batch);
  });
}

void RerunQueries(const CoordinatorContext& context, const LoggedBatch& original,
                  const std::set<size_t>& queries) {
  if (!context.log.ReadState([&](const LogState& state) {
        return CanRerunUnderReplacedPolicy(state, original.record->batch_id, context.federation.policy_hash);
      })) {
    CheckPolicyIsCurrent(context);
    std::vector<QueryText> texts;
    texts.reserve(queries.size());
    for (const size_t query : queries) texts.push_back({.sql = original.record->queries.at(query).sql});
    CheckCarryOvers(context, original.record->absent_owners, texts);
  }
  BatchRecord rerun = DecideRerun(context, original, queries);
  for (const size_t query : queries) {
    std::optional<std::string>& refusal = rerun.queries[query].refusal;
    if (refusal)
      refusal = fmt::format("a partition overflowed, and the query cannot run again ({}); submit a new batch",
                            *refusal);
  }
  context.log.CommitRecord(rerun, kLogTimeout);
}

CatalogContent LoadRequestCatalog(const CoordinatorContext& context, const BatchRequest& request) {
  context.log.CatchUp(kLogTimeout);
  CheckCarryOvers(context, request.absent_owners, request.queries, request.arguments);
  const SnapshotVersions versions = SelectBatchVersions(context, request);
  CheckDeliveries(request, ListMissingInputs(context, request,
                                             {.versions = versions,
                                              .business_date = request.business_date,
                                              .absent_owners = request.absent_owners}));
  return LoadCatalogContent(context, versions, context.log.GetIndex());
}

Admission AdmitBatch(const CoordinatorContext& context, LateOwnerService& late_owners,
                     const BatchRequest& user_request) {
  ValidateBatchId(user_request.batch_id);
  ValidateQueries(user_request.queries);
  const BatchRequest request = ResolveOrganizations(context, user_request);
  const std::string request_hash = HashRequestByTemplateIds(request);
  context.log.CatchUp(kLogTimeout);
  for (int attempt = 1;; ++attempt) {
    std::string logged_id;
    if (std::optional<Admission> admission = FindRepeatedBatch(context, request, request_hash, logged_id))
      return std::move(*admission);
    if (context.log.HasLeft())
      throw UserError(context.organization + " has left the federation, and can only fetch its answers");
    CheckPolicyIsCurrent(context);
    CheckPolicyIsAdopted(context);
    CheckCarryOvers(context, request.absent_owners, request.queries, request.arguments);
    const SnapshotVersions initial_versions = SelectBatchVersions(context, request);
    BatchRecord record =
        DecideBatch(context, late_owners, MatchApprovedLayouts(context, request, ListArguments(request)));
    record.batch_id = logged_id;
    record.request_hash = request_hash;
    const BatchRequest decided_request = AddOmittedOwners(request, record.omitted_owners);
    // A delivery during the compilation supersedes an input, which must not refuse a query for good.
    // DecideBatch keeps the refusals of its earlier passes, which may have read the initial versions.
    const auto is_outdated = [&] {
      return record.versions != SelectBatchVersions(context, decided_request) ||
             initial_versions != SelectBatchVersions(context, request);
    };
    const auto is_unapproved = [](const BatchQuery& query) { return !query.awaited_owners.empty(); };
    try {
      if (std::ranges::any_of(record.queries, is_unapproved) && is_outdated())
        throw UserError("an input was superseded");
      context.log.CommitRecord(record, kLogTimeout);
      spdlog::info("event=batch_accepted batch={} query_count={}", record.batch_id,
                   ListPlannedQueries(record).size());
      return {context.GetBatch(record.batch_id)};
    } catch (const UserError&) {
      if (attempt < kMaxAdmissionAttempts || context.FindBatch(logged_id)) continue;
      if (is_outdated()) throw EnvironmentError("waiting for the owners to finish adding snapshots");
      throw;
    }
  }
}

}  // namespace tercet
