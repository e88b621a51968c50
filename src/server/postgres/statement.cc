#include "server/postgres/statement.h"

#include <fmt/format.h>

#include <algorithm>
#include <initializer_list>
#include <utility>

#include "common/error.h"
#include "server/sql/sql_tokens.h"
#include "server/sql/views/definition.h"

namespace tercet::postgres {
namespace {

class StatementParser {
 public:
  explicit StatementParser(std::span<const SqlToken> tokens) : rest_(tokens) {}

  std::optional<Statement> ParseLocalStatement() {
    while (SkipTokens({";"})) {
    }
    while (!rest_.empty() && rest_.back().Matches(";")) rest_ = rest_.first(rest_.size() - 1);
    if (SkipTokens({"set"})) return ParseSet();
    if (SkipTokens({"reset"})) return SetStatement{ParseLastName("RESET name")};
    if (SkipTokens({"show", "transaction", "isolation", "level"}))
      return ShowStatement{"transaction_isolation"};
    if (SkipTokens({"show"})) return ShowStatement{ParseLastName("SHOW name")};
    if (SkipTokens({"explain"})) return ParseExplain();
    if (SkipTokens({"select", "*", "from", "tercet", "."})) return ParseTableFunction();
    return std::nullopt;
  }

 private:
  [[noreturn]] static void FailSyntax(std::string_view expected_form) {
    throw UserError(fmt::format("syntax error: expected {}", expected_form));
  }

  // Skips all of `texts`, or nothing.
  bool SkipTokens(std::initializer_list<std::string_view> texts) {
    if (rest_.size() < texts.size() ||
        !std::ranges::equal(rest_.first(texts.size()), texts, &SqlToken::Matches)) {
      return false;
    }
    rest_ = rest_.subspan(texts.size());
    return true;
  }

  std::string TakeValue(std::string_view expected_form) {
    if (rest_.empty()) FailSyntax(expected_form);
    return std::exchange(rest_, rest_.subspan(1)).front().GetValue();
  }

  std::string ParseName(std::string_view expected_form) {
    if (SkipTokens({"time", "zone"})) return "timezone";
    std::string name = TakeValue(expected_form);
    while (SkipTokens({"."})) name += "." + TakeValue(expected_form);
    return name;
  }

  std::string ParseLastName(std::string_view expected_form) {
    std::string name = ParseName(expected_form);
    if (!rest_.empty()) FailSyntax(expected_form);
    return name;
  }

  SetStatement ParseSet() {
    constexpr std::string_view kForm = "SET name = value";
    if (SkipTokens({"local"})) throw UserError("SET LOCAL is not supported; use SET and RESET");
    SkipTokens({"session"});
    if (SkipTokens({"transaction"}) || SkipTokens({"characteristics"})) return {"transaction_isolation"};
    SetStatement statement{ParseName(kForm)};
    if (!SkipTokens({"="})) SkipTokens({"to"});
    if (SkipTokens({"default"})) return statement;
    if (SkipTokens({"null"}))
      throw UserError(fmt::format("{0} cannot be NULL; use RESET {0}", statement.name));
    statement.value = TakeValue(kForm);
    while (!rest_.empty()) *statement.value += TakeValue(kForm);
    return statement;
  }

  ExplainStatement ParseExplain() {
    const bool is_json = SkipTokens({"(", "format", "json", ")"});
    if (!is_json) SkipTokens({"(", "format", "text", ")"});
    if (rest_.empty() || SkipTokens({"analyze"}) || SkipTokens({"(", "analyze"}) || SkipTokens({"verbose"}))
      FailSyntax("EXPLAIN [(FORMAT TEXT | JSON)] query");
    return {std::string(GetSourceText(rest_)), is_json};
  }

  Statement ParseTableFunction() {
    constexpr std::string_view kForm =
        "SELECT * FROM tercet.answer('batch' [, 'query']) or SELECT * FROM tercet.status(['batch'])";
    const std::string function = TakeValue(kForm);
    if (!SkipTokens({"("})) FailSyntax(kForm);
    std::vector<std::string> arguments;
    bool has_null = false;
    while (!SkipTokens({")"})) {
      if (!arguments.empty() && !SkipTokens({","})) FailSyntax(kForm);
      has_null |= !rest_.empty() && rest_.front().Matches("null");
      arguments.push_back(TakeValue(kForm));
      if (SkipTokens({":", ":"})) TakeValue(kForm);  // SQLAlchemy casts its parameters
    }
    if (!rest_.empty()) FailSyntax(kForm);
    if (function == "status" && arguments.size() <= 1)
      return StatusStatement{arguments.empty() || has_null ? std::nullopt : std::optional(arguments[0])};
    if (function != "answer" || arguments.empty() || arguments.size() > 2) FailSyntax(kForm);
    arguments.resize(2);
    return AnswerStatement{has_null ? std::nullopt : std::optional(arguments[0]), arguments[1]};
  }

  std::span<const SqlToken> rest_;
};

}  // namespace

Statement ParseStatement(std::string_view sql) {
  if (!GetDefinitionCommand(sql).empty()) return DefinitionStatement{std::string(sql)};
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  return StatementParser(tokens).ParseLocalStatement().value_or(QueryStatement{std::string(sql)});
}

}  // namespace tercet::postgres
