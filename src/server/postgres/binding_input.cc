#include "server/postgres/binding_input.h"

#include <algorithm>
#include <set>

#include "common/ascii.h"
#include "server/api/api_json.h"
#include "server/plans/query_screen.h"
#include "server/postgres/answer_tables/answer_compiler.h"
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
  return {ReplaceTimeKeywords(sql), {{"columns", MakeAnswerSchema(reports)}}};
}

std::optional<BindingInput> ReplaceTypesShownAsText(BindingInput input) {
  if (!input.tables.contains("columns")) return std::nullopt;
  auto schema = input.tables.at("columns").get<AnswerSchema>();
  const auto is_shown_as_text = [](const SqlType& type) { return type.kind == TypeKind::kOther; };
  for (auto& [name, columns] : schema)
    std::ranges::replace_if(columns.column_types, is_shown_as_text, kVarcharType);
  if (input.tables.at("columns") == nlohmann::json(schema)) return std::nullopt;
  input.tables.at("columns") = schema;
  return input;
}

PublicDatabase CreateBindingDatabase(const nlohmann::json& tables) {
  if (tables.contains("policy"))
    return PublicDatabase(Catalog{ParsePolicyDocument(tables.at("policy").get<PolicyDocument>())});
  return PublicDatabase(FormatAnswerDefinitions(tables.at("columns"), /*unix_time=*/0));
}

}  // namespace tercet::postgres
