#include "server/coordinator/admission.h"

#include <spdlog/fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <format>

#include "common/crypto.h"
#include "plan/hash_seed.h"
#include "server/coordinator/logged_catalog.h"
#include "server/request_validation.h"
#include "server/worker_protocol.h"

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

std::shared_ptr<const BatchPlan> CompileWithWorkers(const CoordinatorContext& context,
                                                    const BatchRecord& batch) {
  const CompileInput input = MakeCompileInput(context, batch);
  const Message message = EncodeBody(input);
  for (const WorkerAddress& worker : context.ListLiveWorkers()) {
    SendHint(context, {context.organization, worker.address}, kPrecompilePlan.type, message);
  }
  return context.plan_cache.CompilePlan(input);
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

std::optional<std::string> DescribeMissingApprovals(const CoordinatorContext& context,
                                                    const BatchRecord& batch, const BatchQuery& query) {
  const auto owners =
      context.log.ReadState([&](const LogState& state) { return state.ListMissingApprovals(batch, query); });
  if (owners.empty()) return std::nullopt;
  return fmt::format(
      "not approved by {} for this text, recipient ({}), policy and input versions; each must run `tercet "
      "approve`",
      fmt::join(owners, ", "), batch.recipient);
}

// Compiles the queries that are not refused yet. Returns false if it refused another one, so that the plan,
// which must be a function of the accepted queries alone, is obsolete.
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
    query.refusal = query_plan.refusal ? query_plan.refusal : DescribeMissingApprovals(context, batch, query);
    query.shared_rows = query.refusal ? 0 : query_plan.cost.shared_rows;
  }
  return ListPlannedQueries(batch) == planned_queries;
}

// Which owners must approve a query is known only after its compilation, so any one approval counts here.
bool HasOnlyReviewedTexts(const CoordinatorContext& context, const BatchRecord& batch) {
  return std::ranges::all_of(ListPlannedQueries(batch), [&](size_t query) {
    const std::string sql_hash = ComputeSha256Hex(batch.queries[query].sql);
    return context.log.ReadState([&](const LogState& state) {
      return std::ranges::any_of(context.federation.organizations, [&](const auto& organization) {
        return state.HasApproval(organization.first, sql_hash, batch.recipient);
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

BatchRecord MakeBatchRecord(const CoordinatorContext& context, const BatchRequest& request,
                            const std::string& request_hash) {
  BatchRecord batch{.batch_id = request.batch_id,
                    .request_hash = request_hash,
                    .policy_hash = context.federation.policy_hash,
                    .recipient = request.recipient,
                    .hash_seed = SelectHashSeed(context),
                    .versions = SelectVersions(context, request.versions)};
  for (const QueryText& query : request.queries) {
    batch.queries.push_back({query.name, query.sql});
    if (!IsValidUtf8(query.sql)) batch.queries.back().refusal = "the SQL text is not UTF-8; convert the file";
  }
  for (bool is_final = false; !is_final;) is_final = PlanQueries(context, batch);
  return batch;
}

}  // namespace

void ServeBatchAnnouncements(const CoordinatorContext& context) {
  ServeMethod(context.transport, kAnnounceBatch, [&context](const BatchRecord& batch) {
    if (batch.policy_hash == context.federation.policy_hash && HasOnlyReviewedTexts(context, batch))
      CompileWithWorkers(context, batch);
  });
}

LoggedBatch AdmitBatch(const CoordinatorContext& context, const BatchRequest& user_request) {
  ValidateBatchId(user_request.batch_id);
  ValidateQueries(user_request.queries);
  BatchRequest request = user_request;
  request.recipient = ResolveRecipient(context.federation, request.recipient);
  const std::string request_hash = ComputeSha256Hex(EncodeBody(request).payload.GetBytes());
  context.log.CatchUp(kLogTimeout);
  for (int attempt = 1;; ++attempt) {
    if (std::optional<LoggedBatch> batch = context.FindBatch(request.batch_id)) {
      if (batch->record->request_hash == request_hash) return std::move(*batch);
      throw UserError(
          std::format("batch {} exists with other queries, recipient or versions; choose another batch ID",
                      request.batch_id));
    }
    const BatchRecord record = MakeBatchRecord(context, request, request_hash);
    try {
      context.log.CommitRecord(record, kLogTimeout);
      spdlog::info("event=batch_accepted batch={} query_count={}", record.batch_id,
                   ListPlannedQueries(record).size());
    } catch (const UserError&) {
      if (attempt == kMaxAdmissionAttempts) throw;
    }
  }
}

}  // namespace tercet
