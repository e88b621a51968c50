#include "server/postgres/binding_input.h"

#include <algorithm>
#include <set>

#include "common/ascii.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/settings.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {

IsolationLimits BindingInput::SelectLimits() const {
  // A local statement has only 5 s in all.
  constexpr IsolationLimits kLocalLimits{.cpu_time = std::chrono::seconds(1), .resident_mib = 512};
  return is_local ? kLocalLimits : kCompilationLimits;
}

bool NamesFederationTable(const Federation& federation, const std::string& sql) {
  std::set<std::string> words;
  for (const SqlToken& token : TokenizeSql(sql)) words.insert(ConvertToLowerCase(token.GetValue()));
  return std::ranges::any_of(
      federation.tables, [&](const auto& table) { return words.contains(ConvertToLowerCase(table.first)); });
}

BindingInput MakeBindingInput(const Federation& federation, const std::string& sql) {
  return {sql, {{"policy", MakePolicyDocument(federation)}}, !NamesFederationTable(federation, sql)};
}

BindingInput MakeBindingInput(const std::vector<ReleasedReport>& reports, const std::string& sql) {
  BindingInput input;
  for (const ReleasedReport& report : reports)
    input.tables["columns"][report.name] = MakeTableColumns(report);
  // The binder's database has its tables in the schema kSchemaName.
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  for (size_t index = 0; index < tokens.size(); ++index) {
    const bool is_schema = index + 1 < tokens.size() && tokens[index + 1].Matches(".") &&
                           ConvertToLowerCase(tokens[index].GetValue()) == kAnswerSchema;
    input.sql.append(tokens[index].separator).append(is_schema ? kSchemaName : tokens[index].text);
  }
  return input;
}

Catalog DecodeBindingCatalog(const nlohmann::json& tables) {
  if (tables.contains("policy")) return {ParsePolicyDocument(tables.at("policy").get<PolicyDocument>())};
  Catalog catalog;
  for (const auto& [name, columns] : tables.at("columns").get<std::map<std::string, RowSet>>()) {
    TableDefinition& table = catalog.federation.tables[name];
    table.name = name;
    for (size_t index = 0; index < columns.column_names.size(); ++index)
      table.columns.push_back({columns.column_names[index], columns.column_types[index]});
  }
  return catalog;
}

}  // namespace tercet::postgres
