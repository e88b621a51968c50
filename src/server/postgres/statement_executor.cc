#include "server/postgres/statement_executor.h"

#include <sstream>

#include "common/crypto.h"
#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/error.h"
#include "server/postgres/parameter_casts.h"
#include "server/postgres/parameter_types.h"
#include "server/postgres/parameters.h"
#include "server/postgres/retry_call.h"
#include "server/postgres/system_catalog.h"
#include "server/sql/query_identity.h"
#include "server/sql/views/expansion.h"

namespace tercet::postgres {
namespace {

RowSet MakeEmptyPlan() { return {{"QUERY PLAN"}, {kVarcharType}}; }

// Whether `sql` names a table of the federation or an answer table, and no catalog.
bool MayReadLoggedTable(const Federation& federation, const std::string& sql) {
  std::string identifiers;
  for (const SqlToken& token : TokenizeSql(sql)) {
    const std::string name = GetIdentifier(token);
    if (name.starts_with("pg_") || name == "information_schema") return false;
    if (name == kAnswerSchema) return true;
    if (!name.empty()) identifiers.append(token.text).push_back(' ');
  }
  return NamesFederationTable(federation, identifiers);
}

}  // namespace

std::optional<RowSet> StatementExecutor::DescribeStatement(const BoundStatement& unexpanded) {
  const BoundStatement bound = ExpandStatement(unexpanded);
  const std::string& sql = bound.sql;
  const Statement statement = ParseStatement(sql);
  if (std::holds_alternative<SetStatement>(statement) ||
      std::holds_alternative<DefinitionStatement>(statement))
    return std::nullopt;
  if (const auto* show = std::get_if<ShowStatement>(&statement)) return Execute(*show).rows->UnpackRows();
  if (std::holds_alternative<ExplainStatement>(statement)) return MakeEmptyPlan();
  if (std::holds_alternative<StatusStatement>(statement)) return MakeEmptyQueryList();
  if (std::holds_alternative<QueryStatement>(statement)) {
    if (std::optional<RowSet> columns = answer_reader_.DescribeQuery(sql)) return columns;
  }
  // Reading either result has no effect.
  const auto* answer = std::get_if<AnswerStatement>(&statement);
  if (answer != nullptr && !answer->batch_id) return std::nullopt;  // a parameter without a value yet
  described_rows_ = answer != nullptr ? Execute(*answer).rows : AnswerLocally(bound);
  described_sql_ = sql;
  if (described_rows_) return RowSet{described_rows_->column_names, described_rows_->column_types};
  if (const auto rows = batch_runner_.FindRepeatedAnswer(bound))
    return RowSet{rows->column_names, rows->column_types};
  try {
    return DescribeFederationQuery(federation_, batch_runner_.GetSubmittedSql(bound));
  } catch (const UserError&) {
    batch_runner_.WaitForPendingPolicy(sql);
    throw;
  }
}

std::vector<SqlType> StatementExecutor::FindColumnTypes(const std::string& sql) {
  const std::string expanded = ExpandQuery(sql);
  if (!NamesFederationTable(federation_, expanded)) return {};  // a local statement has a lower time limit
  try {
    return DescribeFederationQuery(federation_, expanded).column_types;
  } catch (const UserError&) {
    return {};
  }
}

std::vector<ParameterType> StatementExecutor::InferParameterTypes(
    const std::string& sql, const std::vector<TypeOid>& declared_types) {
  if (declared_types.empty()) return {};
  const Statement statement = ParseStatement(sql);
  const auto* explain = std::get_if<ExplainStatement>(&statement);
  const std::string expanded = ExpandQuery(explain != nullptr ? explain->sql : sql);
  // A local statement must not wait for the log.
  const bool may_match = std::holds_alternative<QueryStatement>(statement) &&
                         std::ranges::any_of(declared_types, IsStringType) &&
                         NamesFederationTable(federation_, expanded);
  return postgres::InferParameterTypes(
      PrepareBinding(expanded), declared_types,
      may_match ? batch_runner_.ListApprovedTemplates() : std::vector<std::string>());
}

WidenedStatement StatementExecutor::AddWideningCasts(const std::string& sql,
                                                     const std::vector<TypeOid>& declared_types,
                                                     const std::vector<std::string>& literals) {
  if (literals.empty()) return {};
  return postgres::AddWideningCasts(PrepareBinding(ExpandQuery(sql)), declared_types, literals);
}

BindingInput StatementExecutor::PrepareBinding(const std::string& sql) {
  if (std::holds_alternative<QueryStatement>(ParseStatement(sql))) {
    if (const std::vector<ReleasedReport> reports = answer_reader_.ResolveReports(sql); !reports.empty())
      return MakeBindingInput(reports, sql);
  }
  return MakeBindingInput(federation_, sql);
}

StatementResult StatementExecutor::ExecuteStatement(const BoundStatement& unexpanded) {
  const BoundStatement bound = ExpandStatement(unexpanded);
  if (std::holds_alternative<QueryStatement>(ParseStatement(bound.sql))) {
    CheckQuotedSpaces(bound.sql);
    CheckDefaultScaleLiterals(bound.sql);
    settings_.CheckTimeZone(bound.sql);
  }
  if (std::exchange(described_sql_, "") != bound.sql) described_rows_.reset();
  if (described_rows_) return {std::exchange(described_rows_, std::nullopt)};
  return std::visit(
      [&]<typename Kind>(const Kind& statement) {
        if constexpr (std::is_same_v<Kind, QueryStatement>) {
          return ExecuteQuery(bound);
        } else {
          return Execute(statement);
        }
      },
      ParseStatement(bound.sql));
}

StatementResult StatementExecutor::Execute(const SetStatement& statement) {
  if (statement.value) {
    settings_.SetValue(statement.name, *statement.value);
  } else {
    settings_.ResetValue(statement.name);
  }
  return {.command_tag = statement.value ? "SET" : "RESET"};
}

StatementResult StatementExecutor::Execute(const ShowStatement& statement) {
  return {RowSet{{statement.name}, {kVarcharType}, {{settings_.GetValue(statement.name)}}}, "SHOW"};
}

StatementResult StatementExecutor::Execute(const ExplainStatement& statement) {
  const std::string text = batch_runner_.ExplainQuery(ExpandQuery(statement.sql), statement.is_json);
  RowSet plan = MakeEmptyPlan();
  if (statement.is_json) {
    plan.rows.push_back({text});
  } else {
    std::istringstream lines(text);
    for (std::string line; std::getline(lines, line);) plan.rows.push_back({line});
  }
  return {std::move(plan), "EXPLAIN"};
}

StatementResult StatementExecutor::Execute(const AnswerStatement& statement) {
  if (!statement.batch_id)
    throw PostgresError(sqlstate::kInvalidParameterValue, "an argument of tercet.answer is NULL");
  return {batch_runner_.FetchAnswer(*statement.batch_id, statement.query_name)};
}

StatementResult StatementExecutor::Execute(const StatusStatement& statement) {
  return {batch_runner_.ListQueries(statement.batch_id)};
}

StatementResult StatementExecutor::Execute(const DefinitionStatement& statement) {
  const std::string request_id = EncodeHex(GenerateRandomBytes(16));
  RetryCall(client_, "; the statement may still take effect",
            [&] { services_.change_definitions(request_id, statement.sql); });
  return {.command_tag = GetDefinitionCommand(statement.sql)};
}

std::string StatementExecutor::ExpandQuery(const std::string& sql) { return ExpandStatement({sql}).sql; }

Definitions StatementExecutor::WaitForDefinitions() {
  try {
    return RetryCall(client_, /*advice=*/"",
                     [&] { return services_.list_definitions(/*allows_stale=*/false); });
  } catch (const InterruptedRetryError&) {
    throw PostgresError(sqlstate::kQueryCanceled, "the statement was cancelled before it was submitted");
  }
}

std::string StatementExecutor::ComputeSchemaHash(const std::string& sql) {
  const Statement statement = ParseStatement(sql);
  const auto* explain = std::get_if<ExplainStatement>(&statement);
  const BindingInput input = PrepareBinding(ExpandQuery(explain != nullptr ? explain->sql : sql));
  return ComputeSha256(input.sql + input.tables.dump());
}

BoundStatement StatementExecutor::ExpandStatement(BoundStatement bound) {
  // A local statement that uses no definition must not wait for the log. For any other, a coordinator that is
  // catching up may lack the definitions.
  if (!std::holds_alternative<QueryStatement>(ParseStatement(bound.sql)) ||
      (!MayReadLoggedTable(federation_, bound.sql) &&
       ListUsedDefinitions(bound.sql, services_.list_definitions(/*allows_stale=*/true)).empty()))
    return bound;
  const Definitions definitions = WaitForDefinitions();
  const auto expand_text = [&](std::string& sql) {
    Expansion expansion = ExpandDefinitions(sql, definitions);
    CheckViewNames(federation_, expansion.view_names);
    sql = std::move(expansion.sql);
  };
  expand_text(bound.sql);
  expand_text(bound.uncast_sql);
  std::ranges::for_each(bound.untyped_texts, expand_text);
  return bound;
}

std::optional<PackedRows> StatementExecutor::AnswerLocally(const BoundStatement& bound) {
  // psql prints each table's schema. Other clients would omit the schema of a visible table in their queries.
  const std::vector<CatalogTable> tables =
      ListCatalogTables(federation_, answer_reader_.ListCatalogReports(bound.sql),
                        /*are_answers_visible=*/settings_.GetValue("application_name") == "psql");
  try {
    return RunLocalQuery(tables, bound.sql, user_name_);
  } catch (const PostgresError& error) {
    if (batch_runner_.FindRepeatedAnswer(bound)) return std::nullopt;
    // A query on a new table counts as a local one, in which most functions are unsupported.
    if (error.GetCode() == sqlstate::kUndefinedTable || error.GetCode() == sqlstate::kFeatureNotSupported)
      batch_runner_.WaitForPendingPolicy(bound.sql);
    throw;
  }
}

StatementResult StatementExecutor::ExecuteQuery(const BoundStatement& bound) {
  if (std::optional<PackedRows> rows = answer_reader_.RunQuery(bound.sql)) {
    batch_runner_.CheckNulCharacters(*rows, "ID");
    return {.rows = std::move(rows), .is_repeatable = true};
  }
  if (std::optional<PackedRows> rows = AnswerLocally(bound)) return {std::move(rows)};
  return {batch_runner_.RunQuery(bound)};
}

}  // namespace tercet::postgres
