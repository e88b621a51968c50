#include "server/coordinator/admission.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "common/crypto.h"
#include "log/approval_rules.h"
#include "plan/hash_seed.h"
#include "server/api/request_validation.h"
#include "server/api/worker_protocol.h"
#include "server/coordinator/business_dates.h"
#include "server/coordinator/logged_catalog.h"
#include "server/coordinator/party_capacity.h"
#include "server/coordinator/policy_service.h"
#include "server/coordinator/release_history.h"
#include "server/coordinator/size_publisher.h"
#include "server/sql/template_parser.h"

namespace tercet {
namespace {

// The log rejects a batch if a revocation, a drop or a batch of the same ID precedes it.
constexpr int kMaxAdmissionAttempts = 3;
// The parameter whose default is the business date.
const std::string kBusinessDateParameter = "as_of";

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

// Compiles the queries that are not refused yet. Returns false if it refused another one or divided the
// tasks, so that the plan, which must be a function of the accepted queries alone, is obsolete.
bool PlanQueries(const CoordinatorContext& context, BatchRecord& batch) {
  const std::vector<size_t> planned_queries = ListPlannedQueries(batch);
  batch.plan_hash.clear();
  if (planned_queries.empty()) return true;
  const std::shared_ptr<const BatchPlan> plan = CompileWithFederation(context, batch);
  batch.plan_hash = plan->hash;
  for (size_t index = 0; index < planned_queries.size(); ++index) {
    const QueryPlan& query_plan = plan->queries.at(index);
    BatchQuery& query = batch.queries[planned_queries[index]];
    query.tables = query_plan.tables;
    query.absent_owners = ListAbsentOwners(context.federation, batch, query.tables);
    query.refusal = query_plan.refusal;
    if (!query.refusal) RefuseUnlessApproved(context, batch, query);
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

uint64_t SelectHashSeed(const CoordinatorContext& context) {
  uint64_t random_seed = 0;
  FillRandomBytes(std::as_writable_bytes(std::span(&random_seed, 1)));
  return context.log.ReadState([&](const LogState& state) {
    return state.GetHashSeed().value_or(state.HasRetiredHashSeed() ? MakeReplacementSeed(random_seed)
                                                                   : random_seed);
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

// Binds the templates. Throws UserError if no query takes one of the arguments.
std::vector<BatchQuery> MakeBatchQueries(const BatchRequest& request) {
  QueryArguments unused_arguments = request.arguments;
  QueryArguments arguments = request.arguments;
  if (!request.business_date.empty()) arguments.emplace(kBusinessDateParameter, request.business_date);
  std::vector<BatchQuery> queries;
  for (const QueryText& text : request.queries) {
    BatchQuery& query = queries.emplace_back(BatchQuery{text.name, text.sql});
    try {
      if (!IsValidUtf8(text.sql)) throw UserError("the SQL text is not UTF-8; convert the file");
      const std::optional<QueryTemplate> query_template = ParseTemplate(text.sql);
      if (!query_template) continue;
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

BatchRecord MakeBatchRecord(const CoordinatorContext& context, const BatchRequest& request,
                            const std::string& request_hash) {
  BatchRecord batch{.batch_id = request.batch_id,
                    .request_hash = request_hash,
                    .policy_hash = context.federation.policy_hash,
                    .recipient = request.recipient,
                    .hash_seed = SelectHashSeed(context),
                    .versions = SelectBatchVersions(context, request),
                    .queries = MakeBatchQueries(request),
                    .business_date = request.business_date,
                    .absent_owners = request.absent_owners};
  if (const auto missing = ListMissingInputs(context, request, batch.versions); !missing.empty())
    throw UserError(
        fmt::format("deliveries for {} are missing: {}", request.business_date, fmt::join(missing, ", ")));
  if (const auto owners = ListMeasuringOwners(context, &batch); !owners.empty())
    throw EnvironmentError(fmt::format("{}{}", kSizeBoundWaitMessage, fmt::join(owners, ", ")));
  if (context.federation.size_disclosure == SizeDisclosure::kApprovedQueries)
    batch.size_index = context.log.GetIndex();
  batch.fingerprint_seed = DeriveFingerprintSeed(batch);
  for (bool is_final = false; !is_final;) is_final = PlanQueries(context, batch);
  for (size_t index = 0; index < batch.queries.size(); ++index) {
    BatchQuery& query = batch.queries[index];
    if (!query.template_id.empty() && !query.awaited_owners.empty())
      query.template_sql = request.queries[index].sql;
  }
  return batch;
}

// Without the fields that record format 1 lacked, if they are empty, so that its batches can be repeated.
std::string HashRequest(const BatchRequest& request) {
  nlohmann::json fields = request;
  for (const char* name : {"arguments", "business_date", "absent_owners"}) {
    if (fields[name] == nlohmann::json(BatchRequest{})[name]) fields.erase(name);
  }
  fields["batch_id"] = request.batch_id.substr(0, request.batch_id.find('@'));
  return ComputeSha256Hex(EncodeBody(fields).payload.GetBytes());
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
  return DescribeVersionChanges(SelectInputs(batch, all_queries), SelectInputs(current, all_queries));
}

// std::nullopt if `batch` is another organization's, and not what `request` would run.
std::optional<Admission> RepeatBatch(const CoordinatorContext& context, const LoggedBatch& batch,
                                     const BatchRequest& request, const std::string& request_hash) {
  const bool is_own = batch.submitter == context.organization;
  if (batch.record->request_hash != request_hash) {
    if (!is_own) return std::nullopt;
    throw UserError(
        fmt::format("batch {} exists with other queries, recipient or versions; choose another batch ID",
                    request.batch_id));
  }
  const std::vector<std::string> replaced = ListReplacedInputs(context, *batch.record, request);
  const auto is_unanswered = [](const QueryOutcome& outcome) { return !outcome.message.empty(); };
  if (!is_own && (!replaced.empty() || std::ranges::any_of(batch.outcomes, is_unanswered)))
    return std::nullopt;
  std::string warning = fmt::format("batch {} was already accepted at {}, and does not run again",
                                    request.batch_id, FormatUnixTime(batch.unix_time));
  if (!replaced.empty())
    warning +=
        fmt::format("; its answers predate {}, which only a new batch ID reads", fmt::join(replaced, ", "));
  return Admission{batch, warning};
}

}  // namespace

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
    if (batch.policy_hash == context.federation.policy_hash && HasOnlyReviewedTexts(context, batch))
      CompileWithWorkers(context, batch);
  });
}

std::optional<LoggedBatch> RerunBatch(const CoordinatorContext& context, const LoggedBatch& original) {
  static const std::string kPrefix = "rerun-of-entry-";
  if (original.record->request_hash.starts_with(kPrefix)) return std::nullopt;
  BatchRecord batch = *original.record;
  batch.batch_id = batch.request_hash = kPrefix + std::to_string(original.log_index);
  if (!context.FindBatch(batch.batch_id)) {
    batch.hash_seed = SelectHashSeed(context);
    for (size_t query = 0; query < batch.queries.size(); ++query) {
      if (!original.outcomes[query].message.empty())
        batch.queries[query].refusal = original.outcomes[query].message;
    }
    try {
      for (bool is_final = false; !is_final;) is_final = PlanQueries(context, batch);
      context.log.CommitRecord(batch, kLogTimeout);
    } catch (const UserError& error) {
      spdlog::warn("event=rerun_refused batch={} cause={:?}", original.record->batch_id, error.what());
    }
  }
  const std::optional<LoggedBatch> rerun = context.FindBatch(batch.batch_id);
  return rerun && rerun->record->request_hash == batch.request_hash ? rerun : std::nullopt;
}

Admission AdmitBatch(const CoordinatorContext& context, const BatchRequest& user_request) {
  ValidateBatchId(user_request.batch_id);
  ValidateQueries(user_request.queries);
  ValidateOrganizations(context.federation, user_request.absent_owners);
  BatchRequest request = user_request;
  request.recipient = ResolveRecipient(context.federation, request.recipient);
  const std::string request_hash = HashRequest(request);
  context.log.CatchUp(kLogTimeout);
  request.batch_id = context.ResolveBatchId(request.batch_id);
  for (int attempt = 1;; ++attempt) {
    if (const std::optional<LoggedBatch> batch = context.FindBatch(request.batch_id)) {
      if (std::optional<Admission> admission = RepeatBatch(context, *batch, request, request_hash))
        return std::move(*admission);
      request.batch_id = QualifyBatchId(request.batch_id, context.organization);
      continue;
    }
    CheckPolicyIsCurrent(context);
    CheckCarryOvers(context, request.absent_owners);
    const BatchRecord record = MakeBatchRecord(context, request, request_hash);
    // A delivery during the compilation supersedes an input, which must not refuse a query for good.
    const auto is_outdated = [&] { return record.versions != SelectBatchVersions(context, request); };
    const auto is_unapproved = [](const BatchQuery& query) { return !query.awaited_owners.empty(); };
    try {
      if (std::ranges::any_of(record.queries, is_unapproved) && is_outdated())
        throw UserError("an input was superseded");
      context.log.CommitRecord(record, kLogTimeout);
      spdlog::info("event=batch_accepted batch={} query_count={}", record.batch_id,
                   ListPlannedQueries(record).size());
      return {context.GetBatch(record.batch_id)};
    } catch (const UserError&) {
      if (attempt < kMaxAdmissionAttempts) continue;
      if (is_outdated()) throw EnvironmentError("waiting for the owners to finish adding snapshots");
      throw;
    }
  }
}

}  // namespace tercet
