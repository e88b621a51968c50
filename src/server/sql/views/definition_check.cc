#include "server/sql/views/definition_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/duckdb.h"
#include "compiler/import/importer.h"
#include "compiler/import/statement_check.h"
#include "log/record_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/catalog_tables.h"
#include "server/sql/views/expansion.h"

namespace tercet {
namespace {

using nlohmann::json;

// A query that uses `definition`.
std::string FormatUse(const Definition& definition) {
  const std::string_view name = definition.header[0].text;
  if (definition.kind == DefinitionKind::kView) return fmt::format("FROM {}", name);
  return fmt::format("{} {}({})", definition.kind == DefinitionKind::kTableMacro ? "FROM" : "SELECT", name,
                     fmt::join(std::vector<std::string>(definition.parameters.size(), "NULL"), ", "));
}

// Such a definition would change the text, and so end the approval, of queries that were written without it.
void CheckName(const Federation& federation, const Definition& definition) {
  if (definition.name.starts_with("pg_")) throw UserError("the prefix pg_ is reserved");
  if (definition.kind == DefinitionKind::kView) CheckViewNames(federation, {definition.name});
  // DuckDB's parser and binder resolve the last names themselves.
  static const RowSet kReservedNames = [] {
    DuckDbConnection connection{DuckDbDatabase()};
    postgres::CreateCatalogTables(connection, {});
    return connection.QueryRows(
        "SELECT function_name, false FROM duckdb_functions() UNION "
        "SELECT keyword_name, keyword_category <> 'unreserved' FROM duckdb_keywords() UNION "
        "SELECT unnest(['construct_array', 'date', 'if', 'ifnull', 'percentile_cont', 'percentile_disc', "
        "'try', "
        "'unlist']), false");
  }();
  for (const SqlRow& row : kReservedNames.rows) {
    const bool applies_to_views = std::get<BigInt>(row[1]) != 0;
    if (std::get<std::string>(row[0]) == definition.name &&
        (applies_to_views || definition.kind != DefinitionKind::kView))
      throw UserError("a built-in function or a keyword has that name");
  }
}

// Empty if `name` has no valid definition.
std::set<std::string> ListUsedNames(const Definitions& definitions, const std::string& name) {
  if (!definitions.contains(name)) return {};
  try {
    return ListUsedDefinitions(FormatUse(ParseDefinition(definitions.at(name))), definitions);
  } catch (const UserError&) {
    return {};
  }
}

json CheckRequestedChange(const json& request) {
  const Catalog catalog{ParsePolicyDocument(request.at("policy").get<PolicyDocument>())};
  const auto previous = request.at("previous").get<Definitions>();
  const auto current = request.at("current").get<Definitions>();
  PublicDatabase database(catalog);
  for (const auto& [name, statement] : current) {
    const std::set<std::string> used_names = ListUsedNames(previous, name);
    bool is_affected = used_names.empty();
    for (const std::string& used_name : used_names) {
      is_affected |= !current.contains(used_name) || current.at(used_name) != previous.at(used_name);
    }
    // So a view that a new policy has made invalid blocks no other change.
    if (!is_affected) continue;
    try {
      Definitions with_dropped = current;
      with_dropped.insert(previous.begin(), previous.end());
      const Definition definition = ParseDefinition(statement);
      CheckName(catalog.federation, definition);
      const Expansion use = ExpandDefinitions(FormatUse(definition), with_dropped);
      for (const std::string& used_name : use.used_names) {
        if (!current.contains(used_name))
          throw UserError(fmt::format("it uses {}, which would be dropped", used_name));
      }
      if (definition.kind == DefinitionKind::kView) {
        CheckViewNames(catalog.federation, use.view_names);
        BindQuery(database, catalog.federation, use.sql);
      } else {
        importer::ParseSerializerOutput(importer::SerializeSyntaxTree(database, use.sql), use.sql);
      }
    } catch (const UserError& error) {
      throw UserError(fmt::format("the definition of {}: {}", name, error.what()));
    }
  }
  return nullptr;
}

}  // namespace

const IsolatedFunction kCheckDefinitions{"check_definitions", CheckRequestedChange};

void CheckDefinitionChange(const Federation& federation, const Definitions& previous,
                           const Definitions& current) {
  try {
    CallIsolated(kCheckDefinitions,
                 {{"policy", MakePolicyDocument(federation)}, {"previous", previous}, {"current", current}},
                 kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

}  // namespace tercet
