#include "server/monitoring/web_api.h"

#include <fmt/format.h>

#include <charconv>
#include <ranges>

#include "net/access_token.h"
#include "server/coordinator/diagnostics.h"
#include "server/monitoring/plan_diagram.h"

namespace tercet {
namespace {

constexpr size_t kMaxListedBatchCount = 50;
constexpr std::chrono::seconds kLedgerTimeout{1};
constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr std::string_view kJsonType = "application/json";

HttpResponse MakeJsonResponse(const nlohmann::json& value) {
  return {.content_type = std::string(kJsonType),
          .body = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)};
}

Peer AuthenticateUser(const CoordinatorContext& context, std::string_view authorization) {
  if (!authorization.starts_with(kBearerPrefix)) {
    throw UserError("send the output of `tercet token` in the header `Authorization: Bearer TOKEN`");
  }
  return VerifyAccessToken(context.transport.GetTrustStore(), context.organization,
                           authorization.substr(kBearerPrefix.size()));
}

std::string GetParameter(const HttpRequest& request, const std::string& name) {
  const auto parameter = request.parameters.find(name);
  if (parameter == request.parameters.end())
    throw UserError(fmt::format("the parameter {} is missing", name));
  return parameter->second;
}

// The list holds the batches that were accepted before this log entry.
uint64_t GetListEnd(const HttpRequest& request) {
  if (!request.parameters.contains("before")) return UINT64_MAX;
  const std::string text = GetParameter(request, "before");
  uint64_t log_index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), log_index);
  if (error != std::errc() || end != text.data() + text.size())
    throw UserError("the parameter before is not a log index");
  return log_index;
}

nlohmann::json SummarizeBatch(const BatchStatus& status) {
  std::map<std::string, size_t> query_counts;
  size_t partial_count = 0;
  size_t stale_count = 0;
  for (const QueryStatus& query : status.queries) {
    ++query_counts[FormatQueryState(query.state)];
    if (query.state != QueryState::kReleased) continue;
    partial_count += query.absent_owners.empty() ? 0 : 1;
    stale_count += query.stale_owners.empty() ? 0 : 1;
  }
  return {{"batch_id", status.batch_id},     {"log_index", status.log_index},
          {"unix_time", status.unix_time},   {"query_counts", query_counts},
          {"task_count", status.task_count}, {"finished_task_count", status.finished_task_count},
          {"partial_count", partial_count},  {"stale_count", stale_count}};
}

nlohmann::json DescribePlans(BatchHistory& history, const LoggedBatch& batch) {
  nlohmann::json plans = nlohmann::json::parse(history.LoadPlanDiagrams(batch));
  for (const BatchQuery& query : batch.record->queries) {
    if (!query.feedback_recipients.empty() && plans.at("queries").contains(query.name))
      MarkAsFeedback(plans["queries"][query.name].at("nodes"), batch.record->recipient);
  }
  return plans;
}

}  // namespace

WebApi::WebApi(const NodeConfig& config, WebSources sources)
    : sources_(std::move(sources)),
      history_(sources_.context, sources_.executor, sources_.status_service),
      peer_page_(config, sources_.context.federation, sources_.context.transport) {}

HttpResponse WebApi::HandleRequest(const HttpRequest& request) {
  Peer user;
  try {
    user = AuthenticateUser(sources_.context, request.authorization);
  } catch (const UserError& error) {
    return {.status = 401, .body = error.what()};
  }
  if (request.path == "/api/organization")
    return MakeJsonResponse(DescribeOrganization(user, GetListEnd(request)));
  sources_.check_readiness();  // until then, a finished batch may look unfinished

  const auto get_batch = [&] {
    const std::string batch_id = GetParameter(request, "batch");
    std::optional<LoggedBatch> batch = sources_.context.FindBatch(sources_.context.ResolveBatchId(batch_id));
    if (!batch) throw UserError("there is no batch " + batch_id);
    return std::move(*batch);
  };
  if (request.path == "/api/batch") return MakeJsonResponse(DescribeBatch(get_batch()));
  if (request.path == "/api/plan") return MakeJsonResponse(DescribePlans(history_, get_batch()));
  if (request.path == "/api/sql") {
    const LoggedBatch batch = get_batch();
    return MakeJsonResponse(
        batch.record->queries[GetQueryIndex(*batch.record, GetParameter(request, "query"))].sql);
  }
  if (request.path != "/api/egress") return {.status = 404, .body = "there is no such path\n"};
  if (user.role != Role::kOwner) return {.status = 403, .body = "Only owners may read the egress ledger."};
  return MakeJsonResponse(DescribeEgress(get_batch()));
}

nlohmann::json WebApi::DescribeOrganization(const Peer& user, uint64_t end_log_index) const {
  const CoordinatorContext& context = sources_.context;
  nlohmann::json result = {{"organization", context.organization},
                           {"user", user.name},
                           {"role", GetRoleName(user.role)},
                           {"computing_parties", context.federation.computing_parties},
                           {"problem", nullptr},
                           {"other_coordinator_url", peer_page_.GetUrl()},
                           {"workers", nlohmann::json::array()},
                           {"batches", nlohmann::json::array()}};
  try {
    sources_.check_readiness();
  } catch (const EnvironmentError& error) {
    result["problem"] = error.what();
  }
  for (const WorkerStatus& worker : sources_.ledger_registry.ListKnownWorkers()) {
    result["workers"].push_back({{"name", worker.name},
                                 {"is_live", worker.is_live},
                                 {"refusal", worker.refusal},
                                 {"local_task_count", worker.local_run_count},
                                 {"secret_task_count", worker.secret_run_count}});
  }
  if (!result["problem"].is_null()) return result;
  if (const std::string reason = context.log.GetStallReason(); !reason.empty())
    result["problem"] = "This page may be out of date: the log is waiting for " + reason;
  const std::vector<LoggedBatch> batches = context.ListBatches(
      [&](const LoggedBatch& batch) { return batch.log_index < end_log_index && batch.original_id.empty(); });
  result["has_older_batches"] = batches.size() > kMaxListedBatchCount;
  for (const LoggedBatch& batch : batches | std::views::reverse | std::views::take(kMaxListedBatchCount)) {
    result["batches"].push_back(SummarizeBatch(sources_.status_service.DescribeBatch(batch)));
  }
  return result;
}

nlohmann::json WebApi::DescribeBatch(const LoggedBatch& batch) const {
  const BatchStatus status = sources_.status_service.DescribeBatch(batch);
  nlohmann::json result = SummarizeBatch(status);
  result.update(nlohmann::json(status));
  result["timeline"] = history_.LoadTimeline(batch);
  return result;
}

// Sums over nodes and stages, so that the size depends on neither.
nlohmann::json WebApi::DescribeEgress(const LoggedBatch& batch) const {
  const auto collect_egress = [&](const std::string& batch_id) {
    return CollectEgress(sources_.context, sources_.egress_attribution, batch_id, kLedgerTimeout);
  };
  AuditReport report = collect_egress(batch.record->batch_id);
  for (const std::string& rerun_id : batch.rerun_ids)
    std::ranges::move(collect_egress(rerun_id).egress, std::back_inserter(report.egress));
  std::map<std::tuple<std::string, std::string, std::string>, uint64_t> byte_counts;
  for (const EgressRow& row : report.egress)
    byte_counts[{row.egress_class, row.recipient, row.rule}] += row.byte_count;
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [key, byte_count] : byte_counts) {
    const auto& [egress_class, recipient, rule] = key;
    rows.push_back(
        {{"class", egress_class}, {"recipient", recipient}, {"rule", rule}, {"bytes", byte_count}});
  }
  std::set<std::string> missing_nodes;
  for (const MissingLedger& ledger : sources_.ledger_registry.ListMissingLedgers(report.unreachable_nodes)) {
    if (ledger.last_log_index >= batch.log_index) missing_nodes.insert(ledger.node);
  }
  // A ledger loses counts only when its process ends.
  const bool has_restarted_node =
      start_unix_time_ > batch.unix_time ||
      std::ranges::any_of(sources_.context.runtime.ListWorkers(), [&](const WorkerStatus& worker) {
        return worker.join_unix_time > batch.unix_time;
      });
  return {{"rows", std::move(rows)},
          {"unreachable_nodes", missing_nodes},
          {"has_restarted_node", has_restarted_node}};
}

}  // namespace tercet
