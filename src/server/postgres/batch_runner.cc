#include "server/postgres/batch_runner.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/crypto.h"
#include "server/api/api_json.h"
#include "server/api/request_validation.h"
#include "server/plans/explanation.h"
#include "server/postgres/error.h"
#include "server/postgres/retry_call.h"
#include "server/sql/query_identity.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/template_parser.h"

namespace tercet::postgres {
namespace {

constexpr size_t kRandomIdBytes = 8;

PostgresError MakeEarlyCancellationError() {
  return {sqlstate::kQueryCanceled, "the query was cancelled before its acceptance"};
}

size_t FindQuery(const BatchStatus& status, const std::string& query_name) {
  if (query_name.empty() && status.queries.size() == 1) return 0;
  const auto query = std::ranges::find(status.queries, query_name, &QueryStatus::name);
  if (query != status.queries.end()) return query - status.queries.begin();
  throw PostgresError(
      sqlstate::kUndefinedObject,
      fmt::format("name one of the {1} queries of batch {0}; see SELECT * FROM tercet.status('{0}')",
                  status.batch_id, status.queries.size()));
}

std::string_view GetErrorCode(const QueryStatus& query) {
  if (query.state == QueryState::kCancelled) return sqlstate::kQueryCanceled;
  if (query.state != QueryState::kRefused) return sqlstate::kDataException;
  // The log keeps only the text of a refusal.
  const std::string refusal = query.error.value_or("");
  if (IsUnknownTableMessage(refusal)) return sqlstate::kUndefinedTable;
  const bool is_invalid = refusal.starts_with("catalog error") || refusal.starts_with("binder error");
  return is_invalid ? sqlstate::kInvalidStatement : sqlstate::kInsufficientPrivilege;
}

}  // namespace

template <typename Function>
auto BatchRunner::RetryCall(const Function& function) {
  return postgres::RetryCall(
      client_, "; the request may still take effect, so repeat it with the same batch ID", function);
}

BatchStatus BatchRunner::SubmitBatch(const BatchRequest& request, const BoundStatement& statement) {
  const auto submit_request = [&] {
    return services_.submit_batch(services_.match_approved_query(request, statement));
  };
  try {
    return RetryCall(submit_request);
  } catch (const InterruptedRetryError&) {
    client_.SendNotice("the log may still accept the batch; waiting to cancel it, unless you cancel again");
  }
  RetryCall([&] { return services_.match_approved_query(request, statement); });  // catches up with the log
  try {
    RetryCall([&] { return services_.get_status(request.batch_id, /*is_long_poll=*/false); });
  } catch (const UserError&) {
    throw MakeEarlyCancellationError();
  }
  // The repetition fails if the ID belongs to another query, which must not be cancelled.
  const std::string batch_id = RetryCall(submit_request).batch_id;
  return RetryCall([&] { return services_.cancel_batch(batch_id); });
}

BatchRequest BatchRunner::MakeRequest(const std::string& sql) {
  return {.batch_id = settings_.GetValue(kBatchIdSetting),
          .queries = {{kUnnamedQuery, sql}},
          .recipient = services_.organization,
          .versions = ResolvePinnedVersions(),
          .business_date = settings_.GetValue(kBusinessDateSetting)};
}

PackedRows BatchRunner::RunQuery(const BoundStatement& statement) {
  if (!IsRecipient() && !FindRepeatedAnswer(statement)) {
    throw PostgresError(
        sqlstate::kInsufficientPrivilege,
        fmt::format("{} may not receive answers; use `tercet submit`", services_.organization));
  }
  BatchRequest request = MakeRequest(statement.sql);
  if (request.batch_id.empty()) {
    // Under the client's own ID, the batch may be running already, so only the log can cancel it.
    if (client_.TakeCancelRequest()) throw MakeEarlyCancellationError();
    request.batch_id = "sql-" + EncodeHex(GenerateRandomBytes(kRandomIdBytes));
  }
  // Before the submission, so that a client that loses its connection knows what to fetch.
  settings_.SetLastBatchId(request.batch_id);
  client_.SendNotice("batch ID: " + request.batch_id);
  const BatchStatus status = SubmitBatch(request, statement);
  if (status.queries.at(0).state == QueryState::kRefused) {
    const BatchRequest matched =
        RetryCall([&] { return services_.match_approved_query(request, statement); });
    client_.SendNotice("submitted text: " +
                       NormalizeSql(matched.arguments.empty() ? matched.queries.at(0).sql : statement.sql));
  }
  for (const std::string& warning : status.warnings) client_.SendNotice(warning);
  return FetchOutcome(WaitForOutcome(status, 0, /*cancels_batch=*/true), 0);
}

std::vector<std::string> BatchRunner::ListApprovedTemplates() {
  try {
    return RetryCall(services_.list_approved_templates);
  } catch (const InterruptedRetryError&) {
    throw MakeEarlyCancellationError();
  }
}

std::string BatchRunner::GetSubmittedSql(const BoundStatement& statement) {
  try {
    const BatchRequest request = services_.match_approved_query(
        {.batch_id = settings_.GetValue(kBatchIdSetting), .queries = {{kUnnamedQuery, statement.sql}}},
        statement);
    if (!request.arguments.empty()) return BindExampleArguments(request.queries, request.arguments).at(0).sql;
    // An error's position must refer to the client's own layout.
    if (CanonicalizeSql(request.queries.at(0).sql) != CanonicalizeSql(statement.sql))
      return request.queries.at(0).sql;
  } catch (const std::runtime_error& error) {
    spdlog::debug("event=template_not_matched cause={:?}", error.what());  // the execution reports it
  }
  return statement.sql;
}

std::optional<PackedRows> BatchRunner::FindRepeatedAnswer(const BoundStatement& statement) {
  if (settings_.GetValue(kBatchIdSetting).empty()) return std::nullopt;
  try {
    const BatchStatus status =
        services_.get_status(settings_.GetValue(kBatchIdSetting), /*is_long_poll=*/false);
    if (status.submitter != services_.organization || status.queries.at(0).state != QueryState::kReleased)
      return std::nullopt;
    // The ID is taken, so this only throws if the content differs.
    services_.submit_batch(services_.match_approved_query(MakeRequest(statement.sql), statement));
    return services_.fetch_answer(status.GetExactId(), status.queries[0].name);
  } catch (const std::runtime_error& error) {
    spdlog::debug("event=batch_not_repeated cause={:?}", error.what());  // the execution reports it
    return std::nullopt;
  }
}

PackedRows BatchRunner::FetchAnswer(const std::string& batch_id, const std::string& query_name) {
  const BatchStatus status =
      RetryCall([&] { return services_.get_status(batch_id, /*is_long_poll=*/false); });
  const size_t query_index = FindQuery(status, query_name);
  for (const std::string& warning : status.warnings) client_.SendNotice(warning);
  return FetchOutcome(WaitForOutcome(status, query_index, /*cancels_batch=*/false), query_index);
}

void BatchRunner::WaitForPendingPolicy(const std::string& sql) {
  try {
    RetryCall([&] { services_.check_pending_acceptance({{kUnnamedQuery, sql}}); });
  } catch (const InterruptedRetryError&) {
    throw MakeEarlyCancellationError();
  }
}

std::string BatchRunner::ExplainQuery(const std::string& sql, bool is_json) {
  WaitForPendingPolicy(sql);
  BatchRequest request = MakeRequest(sql);
  const Catalog catalog = RetryCall([&] { return services_.load_catalog(request); });
  if (!IsRecipient()) request.recipient.clear();
  return ExplainIsolatedQuery(catalog, request.queries[0], request.recipient,
                              RetryCall([&] { return services_.list_guarded_queries(request); }), is_json);
}

RowSet BatchRunner::ListQueries(const std::optional<std::string>& batch_id) {
  const std::vector<BatchStatus> statuses = RetryCall([&] {
    return batch_id ? std::vector{services_.get_status(*batch_id, /*is_long_poll=*/false)}
                    : services_.list_batches();
  });
  RowSet list = MakeEmptyQueryList();
  for (const BatchStatus& status : statuses) {
    for (const QueryStatus& query : status.queries) {
      list.rows.push_back({status.batch_id, query.name, FormatQueryState(query.state),
                           query.error ? SqlValue(*query.error) : SqlValue(), status.recipient,
                           BigInt(status.log_index), nlohmann::json(status.versions).dump()});
    }
  }
  return list;
}

BatchStatus BatchRunner::WaitForOutcome(BatchStatus status, size_t query_index, bool cancels_batch) {
  const std::string batch_id = status.batch_id;
  std::vector<std::string> reported_delays;
  while (status.queries.at(query_index).state == QueryState::kRunning) {
    for (const std::string& delay : status.waiting_for) {
      if (std::ranges::count(reported_delays, delay) == 0) client_.SendNotice("waiting for " + delay);
    }
    reported_delays = status.waiting_for;
    if (!client_.TakeCancelRequest()) {
      status = RetryCall([&] { return services_.get_status(status.GetExactId(), /*is_long_poll=*/true); });
    } else if (std::exchange(cancels_batch, false)) {
      // If the output reached the log first, the client gets its answer.
      status = RetryCall([&] { return services_.cancel_batch(batch_id); });
    } else {
      throw PostgresError(sqlstate::kQueryCanceled,
                          fmt::format("stopped waiting; batch {} is still running", batch_id));
    }
  }
  return status;
}

PackedRows BatchRunner::FetchOutcome(const BatchStatus& status, size_t query_index) {
  const QueryStatus& query = status.queries.at(query_index);
  if (query.state != QueryState::kReleased) {
    throw PostgresError(
        GetErrorCode(query),
        fmt::format("{} {}: {}", query.name, FormatQueryState(query.state), query.error.value_or("")));
  }
  PackedRows rows = RetryCall([&] { return services_.fetch_answer(status.GetExactId(), query.name); });
  CheckNulCharacters(rows, status.batch_id);
  return rows;
}

void BatchRunner::CheckNulCharacters(const PackedRows& rows, const std::string& batch_id) {
  std::optional<size_t> column_index;
  rows.VisitRows([&](const SqlRow& row) {
    for (size_t index = 0; index < row.size() && !column_index; ++index) {
      const auto* text = std::get_if<std::string>(&row[index]);
      if (text != nullptr && text->find('\0') != std::string::npos) column_index = index;
    }
  });
  if (!column_index) return;
  const std::string message = fmt::format(
      "a value of column {} has a NUL character, at which psql and some other clients truncate it; `tercet "
      "fetch {}` returns it whole",
      rows.column_names[*column_index], batch_id);
  if (settings_.GetValue("application_name") == "psql")
    throw PostgresError(sqlstate::kCharacterNotInRepertoire, message);
  client_.SendNotice(message);
}

SnapshotVersions BatchRunner::ResolvePinnedVersions() {
  const std::vector<uint64_t> versions = settings_.GetSnapshotVersions();
  if (versions.empty()) return {};
  return ResolveSnapshotVersions(RetryCall(services_.list_snapshots), versions);
}

bool BatchRunner::IsRecipient() const {
  return std::ranges::count(services_.federation.recipients, services_.organization) > 0;
}

RowSet MakeEmptyQueryList() {
  return {{"batch_id", "query", "status", "error", "recipient", "log_index", "snapshots"},
          {kVarcharType, kVarcharType, kVarcharType, kVarcharType, kVarcharType, kBigintType, kVarcharType}};
}

}  // namespace tercet::postgres
