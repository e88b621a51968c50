#include "server/postgres/system_catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "common/ascii.h"
#include "common/duckdb.h"
#include "common/threads.h"
#include "compiler/import/importer.h"
#include "compiler/import/statement_check.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/catalog_tables.h"
#include "server/postgres/error.h"
#include "server/postgres/settings.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogColumn, name, type, is_nullable)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CatalogTable, oid, name, description, columns, is_answer_table, is_visible)

namespace {

using importer::Json;

constexpr uint64_t kMemoryLimitBytes = uint64_t{256} << 20;
// They hold where DuckDB's own limits do not: in its binder, inside one call, and for the result.
constexpr IsolationLimits kLocalQueryLimits{
    .cpu_time = kLocalQueryTimeout, .timeout = 3 * kLocalQueryTimeout, .resident_mib = 512};
constexpr std::string_view kTableListQuery =
    "SELECT table_name, true FROM duckdb_tables() UNION ALL SELECT view_name, NOT internal FROM "
    "duckdb_views()";

bool IsAllowedFunction(const std::string& name) {
  // None reads the environment, or returns much more than it is given.
  static const std::set<std::string> kNames = {"_pg_expandarray",
                                               "abs",
                                               "array_agg",
                                               "array_length",
                                               "array_to_string",
                                               "array_upper",
                                               "avg",
                                               "bool_and",
                                               "bool_or",
                                               "col_description",
                                               "concat",
                                               "contains",
                                               "count",
                                               "count_star",
                                               "current_database",
                                               "current_schema",
                                               "current_schemas",
                                               "current_setting",
                                               "format_type",
                                               "generate_subscripts",
                                               "json_build_object",
                                               "length",
                                               "like_escape",
                                               "list_value",
                                               "not_like_escape",
                                               "pg_advisory_unlock_all",
                                               "pg_encoding_to_char",
                                               "pg_partition_ancestors",
                                               "pg_relation_is_publishable",
                                               "pg_size_pretty",
                                               "pg_table_size",
                                               "pg_tercet_series",
                                               "lower",
                                               "max",
                                               "min",
                                               "now",
                                               "nullif",
                                               "obj_description",
                                               "quote_ident",
                                               "regexp_full_match",
                                               "round",
                                               "row_number",
                                               "string_agg",
                                               "substr",
                                               "substring",
                                               "sum",
                                               "to_regtype",
                                               "trim",
                                               "unnest",
                                               "upper",
                                               "version"};
  return kNames.contains(name) || name.starts_with("pg_get_") || name.ends_with("_is_visible");
}

// Rewrites the syntax of PostgreSQL's catalog queries that DuckDB lacks.
std::string TranslateCatalogSyntax(const std::string& sql, const std::string& user_name) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  std::string translated;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const auto is_at = [&](size_t offset, std::string_view text) {
      return index + offset < tokens.size() && tokens[index + offset].Matches(text);
    };
    translated += tokens[index].separator;
    if (is_at(0, "pg_catalog") && is_at(2, "pg_settings")) {
      translated += "pg_tercet_settings";  // DuckDB's own pg_settings must stay unreadable
      index += 2;
    } else if ((is_at(0, "pg_catalog") || is_at(2, "_pg_expandarray")) && is_at(1, ".")) {
      index += 1;
    } else if (is_at(0, "collate") && is_at(1, "pg_catalog")) {
      index += 3;
    } else if (is_at(0, "operator") && is_at(1, "(") && is_at(2, "pg_catalog") && is_at(5, ")")) {
      translated += tokens[index + 4].text;
      index += 5;
    } else if (is_at(0, "information_schema") && is_at(1, ".")) {
      translated += kInformationSchema;
    } else if (is_at(0, "'pg_catalog.pg_class'") || (is_at(0, "'pg_class'") && is_at(3, "regclass"))) {
      translated += "1259";
    } else if (is_at(0, "'pg_catalog.pg_constraint'")) {
      translated += "2606";
    } else if (is_at(0, "generate_series")) {
      translated += "pg_tercet_series";
    } else if (const std::string_view text = tokens[index].text;
               text.starts_with("'{") && text.ends_with("}'") && is_at(3, "text") && is_at(4, "[")) {
      translated += "'[" + std::string(text.substr(2, text.size() - 4)) + "]'";
    } else if (is_at(0, "regexp_full_match") && is_at(1, "(")) {
      throw PostgresError(sqlstate::kFeatureNotSupported,
                          "in a query that reads no table of the federation, regexp_full_match is "
                          "unavailable; use SIMILAR TO");
    } else if (is_at(0, "similar") && is_at(1, "to")) {
      // The catalog's regexp_full_match also accepts a part of the string.
      if (index + 2 >= tokens.size() || !tokens[index + 2].text.starts_with('\'') || is_at(3, "|")) {
        throw PostgresError(sqlstate::kFeatureNotSupported,
                            "in a query that reads no table of the federation, the pattern of SIMILAR TO "
                            "must be a string literal");
      }
      translated += "SIMILAR TO " + QuoteString("^(?:" + tokens[index + 2].GetValue() + ")$");
      index += 2;
    } else if ((is_at(0, "current_user") || is_at(0, "session_user")) &&
               (index == 0 || !(tokens[index - 1].Matches(".") || tokens[index - 1].Matches("as")))) {
      translated += QuoteString(user_name);
    } else {
      translated += tokens[index].text;
    }
  }
  return translated;
}

struct References {
  std::set<std::string> tables;  // in lower case
  std::set<std::string> common_tables;
  std::optional<std::string> forbidden_construct;
};

std::string GetLowerCaseName(const Json& node, const char* key) {
  const std::string name = node.value(key, "");
  return SqlToken{.kind = SqlToken::Kind::kWord, .text = name}.GetValue();
}

// Nested calls of `replace` can grow a string exponentially, unlike this one in JDBC's getSchemas.
bool IsSchemaNameReplacement(const Json& call) {
  return GetLowerCaseName(call, "function_name") == "replace" &&
         call.value(Json::json_pointer("/children/1/value/value"), Json()) == "pg_temp_" &&
         call.value(Json::json_pointer("/children/2/value/value"), Json()) == "pg_toast_temp_";
}

bool IsAllowedCall(const Json& call) {
  // Another qualifier would reach a built-in function in place of the macro of the same name.
  const std::string qualifier = call.value("catalog", "") + call.value("schema", "");
  return (qualifier.empty() || qualifier == "main") &&
         (call.value("is_operator", false) || IsSchemaNameReplacement(call) ||
          IsAllowedFunction(GetLowerCaseName(call, "function_name")));
}

References CollectReferences(const Json& syntax_tree) {
  References references;
  for (std::vector<const Json*> pending = {&syntax_tree}; !pending.empty();) {
    const Json& node = *pending.back();
    pending.pop_back();
    for (const Json& child : node) {
      if (child.is_structured()) pending.push_back(&child);
    }
    if (!node.is_object()) continue;
    if (node.contains("key") && node.at("key").is_string())
      references.common_tables.insert(GetLowerCaseName(node, "key"));
    const Json type = node.value("type", Json());
    if (type == "BASE_TABLE" && node.value("schema_name", "") != kInformationSchema)
      references.tables.insert(GetLowerCaseName(node, "table_name"));
    if (type == "SHOW_REF" || type == "RECURSIVE_CTE_NODE" || type == "LAMBDA" || type == "PIVOT")
      references.forbidden_construct = type.get<std::string>();
    if (node.contains("function_name") && !IsAllowedCall(node))
      references.forbidden_construct = "function " + GetLowerCaseName(node, "function_name");
  }
  return references;
}

bool ReadsFederationTable(const References& references, const std::vector<CatalogTable>& tables) {
  return std::ranges::any_of(tables, [&](const CatalogTable& table) {
    return !table.is_answer_table && references.tables.contains(ConvertToLowerCase(table.name));
  });
}

void CheckLocalQuery(const References& references, const std::map<std::string, bool>& is_readable_by_table) {
  if (references.forbidden_construct) {
    throw PostgresError(sqlstate::kFeatureNotSupported,
                        fmt::format("{} is not supported in a query that reads no table of the federation",
                                    *references.forbidden_construct));
  }
  for (const std::string& table : references.tables) {
    const auto is_readable = is_readable_by_table.find(table);
    if (is_readable == is_readable_by_table.end() ? !references.common_tables.contains(table)
                                                  : !is_readable->second)
      throw PostgresError(sqlstate::kUndefinedTable, fmt::format("the federation has no table {}", table));
  }
}

RowSet QueryWithinLimits(DuckDbConnection& connection, const std::string& sql) {
  const std::jthread watchdog([&](const std::stop_token& stop_token) {
    for (auto delay = std::chrono::milliseconds(kLocalQueryTimeout * kTimeOverheadFactor);
         SleepFor(delay, stop_token); delay /= 2)
      connection.Cancel();
  });
  RowSet rows =
      connection.QueryRows(fmt::format("FROM query({}) LIMIT {}", QuoteString(sql), kMaxLocalRowCount + 1));
  if (rows.rows.size() <= kMaxLocalRowCount) return rows;
  throw PostgresError(sqlstate::kLimitExceeded,
                      fmt::format("a catalog query returns at most {} rows", kMaxLocalRowCount));
}

PostgresError MakeTimeoutError() {
  return {sqlstate::kQueryCanceled,
          fmt::format("a catalog query runs for at most {} s", kLocalQueryTimeout.count())};
}

RowSet QueryCatalog(const std::vector<CatalogTable>& tables, const std::string& sql,
                    const References& references) {
  try {
    DuckDbConnection connection(DuckDbDatabase({.memory_limit_bytes = kMemoryLimitBytes}));
    CreateCatalogTables(connection, tables);
    connection.Execute("SET TimeZone = 'UTC'; SET lock_configuration = true");
    // False for DuckDB's own views, which show its configuration.
    std::map<std::string, bool> is_readable_by_table;
    for (const SqlRow& row : connection.QueryRows(std::string(kTableListQuery)).rows)
      is_readable_by_table[std::get<std::string>(row[0])] |= std::get<BigInt>(row[1]) != 0;
    CheckLocalQuery(references, is_readable_by_table);
    return QueryWithinLimits(connection, sql);
  } catch (const DuckDbError& error) {
    if (error.GetKind() == DuckDbErrorKind::kInterrupted) throw MakeTimeoutError();
    const std::string message = error.what();  // the lines after the first quote the translated SQL
    throw UserError(message.substr(0, message.find('\n')));
  }
}

std::optional<RowSet> AnswerLocalQuery(const std::vector<CatalogTable>& tables, const std::string& sql,
                                       const std::string& user_name) {
  PublicDatabase database(Catalog{});
  // A query on the federation's tables is not translated, and its columns may have the names of PostgreSQL's
  // keywords.
  if (ReadsFederationTable(CollectReferences(Json::parse(importer::SerializeSyntaxTree(database, sql),
                                                         nullptr, /*allow_exceptions=*/false)),
                           tables))
    return std::nullopt;
  const std::string translated = TranslateCatalogSyntax(sql, user_name);
  const References references = CollectReferences(
      importer::ParseSerializerOutput(importer::SerializeSyntaxTree(database, translated), translated));
  if (ReadsFederationTable(references, tables)) return std::nullopt;
  return QueryCatalog(tables, translated, references);
}

nlohmann::json RunRequestedQuery(const nlohmann::json& request) {
  try {
    return {{"rows", AnswerLocalQuery(request.at("tables"), request.at("sql"), request.at("user_name"))}};
  } catch (const PostgresError& error) {
    return {{"code", error.GetCode()}, {"message", error.what()}};
  }
}

nlohmann::json DescribeRequestedQuery(const nlohmann::json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  PublicDatabase database(catalog);
  if (request.contains("keeps_computed_types")) {
    RowSet columns;
    try {
      for (auto& [name, type_name] : database.DescribeColumns(request.at("sql"))) {
        columns.column_names.push_back(std::move(name));
        columns.column_types.push_back(ParseType(type_name));
      }
    } catch (const UserError&) {
      return RowSet();
    }
    return columns;
  }
  const BoundQuery query = BindQuery(database, catalog.federation, request.at("sql"));
  return RowSet{query.column_names, query.column_types};
}

}  // namespace

const IsolatedFunction kRunLocalQuery{"run_local_query", RunRequestedQuery};
const IsolatedFunction kDescribeFederationQuery{"describe_federation_query", DescribeRequestedQuery};

std::optional<PackedRows> RunLocalQuery(const std::vector<CatalogTable>& tables, const std::string& sql,
                                        const std::string& user_name) {
  if (sql.size() > importer::kMaxSqlBytes) {
    throw PostgresError(sqlstate::kLimitExceeded, fmt::format("the query has {} bytes, above the limit of {}",
                                                              sql.size(), importer::kMaxSqlBytes));
  }
  try {
    const nlohmann::json response = CallIsolated(
        kRunLocalQuery, {{"tables", tables}, {"sql", sql}, {"user_name", user_name}}, kLocalQueryLimits);
    if (response.contains("code"))
      throw PostgresError(response.at("code").get<std::string>(), response.at("message"));
    return response.at("rows").get<std::optional<PackedRows>>();
  } catch (const IsolatedCallError& error) {
    if (error.IsTimeout()) throw MakeTimeoutError();
    throw PostgresError(sqlstate::kLimitExceeded,
                        fmt::format("the query {}; simplify it, or select fewer values", error.what()));
  }
}

RowSet DescribeFederationQuery(const Federation& federation, const std::string& sql) {
  try {
    return CallIsolated(kDescribeFederationQuery, {{"policy", MakePolicyDocument(federation)}, {"sql", sql}},
                        kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  } catch (const UserError& error) {
    if (IsUnknownTableMessage(error.what())) throw PostgresError(sqlstate::kUndefinedTable, error.what());
    throw;
  }
}

RowSet DescribeComputedColumns(const Federation& federation, const std::string& sql) {
  try {
    return CallIsolatedCached(
        kDescribeFederationQuery,
        {{"policy", MakePolicyDocument(federation)}, {"sql", sql}, {"keeps_computed_types", true}},
        kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

}  // namespace tercet::postgres
