#include "server/postgres/answer_tables/answer_database.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/ascii.h"
#include "compiler/import/statement_check.h"
#include "server/api/api_json.h"
#include "server/postgres/answer_tables/answer_compiler.h"
#include "server/postgres/answer_tables/answer_syntax.h"
#include "server/postgres/answer_tables/direct_evaluation.h"
#include "server/postgres/answer_tables/limited_joins.h"
#include "server/postgres/error.h"
#include "server/sql/sql_tokens.h"

namespace tercet {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatedAnswer, business_date, arguments, batch_id, absent_owners,
                                   stale_owners, template_id, pivot_labels)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReleasedReport, name, number, answers, columns, latest_answer, sql,
                                   has_unverified_types)

namespace postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerQuery, sql, reports, unix_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerQueryPlan, columns, answer_indexes)

namespace {

using nlohmann::json;

constexpr uint64_t kMemoryLimitBytes = uint64_t{1} << 30;
constexpr IsolationLimits kLimits{.cpu_time = std::chrono::seconds(60), .resident_mib = 2048};
constexpr IsolationLimits kPlanningLimits{.cpu_time = std::chrono::seconds(5), .resident_mib = 512};
constexpr size_t kMaxResultValueCount = 10'000'000;
constexpr size_t kMaxResultTextMib = 256;

std::string QueryText(DuckDbConnection& connection, std::string_view function, const std::string& argument) {
  const RowSet rows =
      connection.QueryRows(fmt::format("SELECT {}({})::VARCHAR", function, QuoteString(argument)));
  return std::get<std::string>(rows.rows.at(0).at(0));
}

json ParseSelect(DuckDbConnection& connection, const std::string& sql) {
  return importer::ParseSerializerOutput(QueryText(connection, "json_serialize_sql", sql), sql);
}

AnswerQuery DecodeQuery(const json& request) {
  auto query = request.get<AnswerQuery>();
  query.sql = ReplaceTimeKeywords(query.sql);
  return query;
}

DuckDbConnection CreateDatabase(int64_t unix_time, bool uses_top_n = true) {
  std::vector<std::string> optimizers = ListAllowedOptimizers();
  if (!uses_top_n) std::erase(optimizers, "top_n");
  DuckDbConnection connection(
      DuckDbDatabase({.memory_limit_bytes = kMemoryLimitBytes, .optimizers = optimizers}));
  connection.Execute(FormatTimeMacros(unix_time) +
                     "SET GLOBAL TimeZone = 'UTC'; SET lock_configuration = true");
  return connection;
}

RowSet EvaluateQuery(DuckDbConnection& connection, const std::string& user_sql, CompiledAnswerQuery& compiled,
                     size_t row_limit) {
  const auto query_rows = [&](const std::string& sql) {
    return connection.QueryRows(fmt::format("FROM ({}) LIMIT {}", sql, row_limit));
  };
  if (!compiled.plan)
    return query_rows(PrepareDirectEvaluation(connection, user_sql, ParseSelect(connection, user_sql)));
  std::string sql;
  try {
    sql = compiled.catalog.PrintStatement(
        MaterializeLimitedJoins(MoveComparisonsIntoJoins(compiled.plan), connection, compiled.catalog));
    return query_rows(sql);
  } catch (const DuckDbError& error) {
    // Both rewrites can evaluate an expression on a row that the plan does not.
    const std::string guarded_sql = compiled.catalog.PrintStatement(compiled.plan, std::identity());
    if (error.GetKind() != DuckDbErrorKind::kData || guarded_sql == sql) throw;
    return query_rows(guarded_sql);
  }
}

// `connection` has only DuckDB's own views.
CompiledAnswerQuery CheckAndCompileQuery(DuckDbConnection& connection, const AnswerQuery& query) {
  std::set<std::string> hidden_tables;
  for (const SqlRow& row : connection.QueryRows("SELECT view_name FROM duckdb_views()").rows)
    hidden_tables.insert(std::get<std::string>(row[0]));
  CheckAnswerStatement(ParseSelect(connection, query.sql), hidden_tables);
  return CompileAnswerQuery(MakeAnswerSchema(query.reports), query.sql, query.unix_time);
}

// A statement that selects from the table `dates` the answers that pass `filters`.
std::string FormatDateSelection(DuckDbConnection& connection, const std::vector<json>& filters) {
  json tree = ParseSelect(connection, "SELECT answer_index FROM dates WHERE true AND true");
  json& conjuncts = tree.at(json::json_pointer("/statements/0/node/where_clause/children"));
  for (const json& filter : filters) conjuncts.push_back(filter);
  return fmt::format("FROM json_execute_serialized_sql({})", QuoteString(tree.dump()));
}

std::set<size_t> SelectAnswers(DuckDbConnection& connection, const ReleasedReport& report,
                               const std::vector<AnswerScan>& scans) {
  std::vector<std::string> dates;
  dates.reserve(report.answers.size());
  for (const DatedAnswer& answer : report.answers) dates.push_back(QuoteString(answer.business_date));
  connection.Execute(fmt::format(
      "CREATE OR REPLACE TABLE dates AS SELECT unnest(range({})) AS answer_index, unnest([{}])::DATE AS {}",
      dates.size(), fmt::join(dates, ", "), kBusinessDateColumn));
  std::set<size_t> indexes;
  for (const AnswerScan& scan : scans) {
    if (ConvertToLowerCase(scan.table_name) != ConvertToLowerCase(report.name)) continue;
    for (const SqlRow& row : connection.QueryRows(FormatDateSelection(connection, scan.date_filters)).rows)
      indexes.insert(std::get<BigInt>(row[0]).get_ui());
  }
  return indexes;
}

json ListRequestedNames(const json& sql) {
  DuckDbConnection connection{DuckDbDatabase()};
  std::set<std::string> names;
  for (const AnswerScan& scan : ListAnswerScans(ParseSelect(connection, sql))) names.insert(scan.table_name);
  return names;
}

json PlanRequestedQuery(const json& request) {
  const AnswerQuery query = DecodeQuery(request);
  DuckDbConnection connection = CreateDatabase(query.unix_time);
  AnswerQueryPlan plan{.columns = CheckAndCompileQuery(connection, query).columns};
  const std::vector<AnswerScan> scans = ListAnswerScans(ParseSelect(connection, query.sql));
  for (const ReleasedReport& report : query.reports)
    plan.answer_indexes.push_back(SelectAnswers(connection, report, scans));
  return plan;
}

json RunRequestedQuery(const json& request) {
  const AnswerQuery query = DecodeQuery(request.at("query"));
  DuckDbConnection connection = CreateDatabase(query.unix_time);
  CompiledAnswerQuery compiled = CheckAndCompileQuery(connection, query);
  // The top-N operator of DuckDB 1.5.1 can skip rows, which only the printer's form of a sort prevents.
  if (!compiled.plan) connection = CreateDatabase(query.unix_time, /*uses_top_n=*/false);
  for (size_t index = 0; index < query.reports.size(); ++index)
    CreateAnswerTable(connection, query.reports[index], request.at("answers").at(index));
  const size_t max_row_count = kMaxResultValueCount / compiled.columns.column_names.size();
  RowSet rows = EvaluateQuery(connection, query.sql, compiled, max_row_count + 1);
  rows.column_names = compiled.columns.column_names;
  size_t byte_count = 0;
  for (const SqlRow& row : rows.rows) {
    for (const SqlValue& value : row)
      byte_count += std::holds_alternative<std::string>(value) ? std::get<std::string>(value).size() : 0;
  }
  if (rows.rows.size() <= max_row_count && byte_count <= kMaxResultTextMib << 20) return rows;
  throw PostgresError(sqlstate::kLimitExceeded,
                      fmt::format("a query on answer tables returns at most {} values and {} MiB of text; "
                                  "select fewer rows or columns",
                                  kMaxResultValueCount, kMaxResultTextMib));
}

// An exception of a child loses its SQLSTATE, so the response carries it.
template <json (*kFunction)(const json&)>
json EncodeOutcome(const json& request) {
  try {
    return {{"result", kFunction(request)}};
  } catch (const PostgresError& error) {
    return {{"code", error.GetCode()}, {"message", error.what()}};
  } catch (const DuckDbError& error) {
    using enum DuckDbErrorKind;
    if (error.GetKind() == kEnvironment || error.GetKind() == kOutOfMemory)
      throw EnvironmentError(error.what());
    std::string_view code = error.GetKind() == kData ? sqlstate::kDataException : sqlstate::kInvalidStatement;
    if (error.GetKind() == kLimitExceeded) code = sqlstate::kLimitExceeded;
    std::string message = error.what();  // the lines after the first quote generated SQL
    // json_execute_serialized_sql puts a line before the error of its statement.
    constexpr std::string_view kWrapper =
        "Invalid Input Error: Attempting to fetch from an unsuccessful query result\nError: ";
    if (message.starts_with(kWrapper)) message.erase(0, kWrapper.size());
    return {{"code", code}, {"message", message.substr(0, message.find('\n'))}};
  }
}

json DecodeOutcome(const std::function<json()>& call_child) {
  try {
    json response = call_child();
    if (response.contains("code"))
      throw PostgresError(response.at("code").get<std::string>(), response.at("message"));
    return std::move(response.at("result"));
  } catch (const IsolatedCallError& error) {
    throw PostgresError(
        error.IsTimeout() ? sqlstate::kQueryCanceled : sqlstate::kLimitExceeded,
        fmt::format("the query {}; simplify it, or select fewer business dates", error.what()));
  }
}

}  // namespace

const IsolatedFunction kListAnswerTableNames{"list_answer_table_names", EncodeOutcome<ListRequestedNames>};
const IsolatedFunction kPlanAnswerQuery{"plan_answer_query", EncodeOutcome<PlanRequestedQuery>};
const IsolatedFunction kRunAnswerQuery{"run_answer_query", EncodeOutcome<RunRequestedQuery>};

std::set<std::string> ListAnswerTableNames(const std::string& sql) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  const auto is_schema_prefix = [](const SqlToken& token, const SqlToken& next) {
    return next.Matches(".") && ConvertToLowerCase(token.GetValue()) == kAnswerSchema;
  };
  // RunLocalQuery refuses a longer text.
  if (sql.size() > importer::kMaxSqlBytes ||
      std::ranges::adjacent_find(tokens, is_schema_prefix) == tokens.end())
    return {};
  return DecodeOutcome([&] { return CallIsolatedCached(kListAnswerTableNames, sql, kPlanningLimits); });
}

AnswerQueryPlan PlanAnswerQuery(const AnswerQuery& query) {
  return DecodeOutcome([&] { return CallIsolated(kPlanAnswerQuery, query, kPlanningLimits); });
}

PackedRows RunAnswerQuery(const AnswerQuery& query, std::vector<LoadedAnswers> answers,
                          const std::stop_token& stop_token) {
  const json request = {{"query", query}, {"answers", std::exchange(answers, {})}};
  return DecodeOutcome([&] { return CallIsolated(kRunAnswerQuery, request, kLimits, stop_token); });
}

}  // namespace postgres
}  // namespace tercet
