#include "server/postgres/parameter_text_calls.h"

#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>

#include "common/ascii.h"
#include "server/postgres/parameters.h"
#include "server/sql/sql_tokens.h"

namespace tercet::postgres {
namespace {

using enum SqlToken::Kind;
using Tokens = std::span<const SqlToken>;
using Aliases = std::map<std::string, std::string_view>;  // the token of a parameter, by lower-case name

// Bounds the time for a statement with deeply nested calls.
constexpr size_t kMaxCallTokenCount = 256;

bool StartsTextCall(Tokens tokens) {
  static const std::set<std::string> kNames = {"concat",          "left",       "ltrim",     "regexp_extract",
                                               "regexp_replace",  "replace",    "right",     "rtrim",
                                               "split",           "split_part", "str_split", "string_split",
                                               "string_to_array", "substr",     "substring", "trim"};
  return tokens.size() > 1 && tokens[0].kind == kWord && tokens[1].Matches("(") &&
         kNames.contains(tokens[0].GetValue());
}

bool IsTextTypeName(const SqlToken& token) { return token.Matches("text") || token.Matches("varchar"); }

Aliases ListAliases(Tokens tokens) {
  Aliases aliases;
  for (; tokens.size() > 2; tokens = tokens.subspan(1)) {
    if (tokens[0].kind != kParameter) continue;
    const bool has_cast = tokens.size() > 5 && tokens[1].Matches(":") && IsTextTypeName(tokens[3]);
    const Tokens alias = tokens.subspan(has_cast ? 4 : 1);
    if (alias[0].Matches("as")) aliases[ConvertToLowerCase(alias[1].GetValue())] = tokens[0].text;
  }
  return aliases;
}

// The call at the start of `tokens`, with any subscript. Removes it from `tokens` if ListTextCalls lists it.
std::optional<TextCall> TakeTextCall(Tokens& tokens, const Aliases& aliases,
                                     const std::vector<std::string>& literals) {
  std::string expression;
  std::optional<size_t> text_index;
  TextCall call;
  size_t qualifier_token_count = 0;
  int depth = 0;
  for (size_t index = 0; index + 1 < tokens.size() && index < kMaxCallTokenCount; ++index) {
    const SqlToken& token = tokens[index];
    const bool is_name = token.kind == kWord || token.kind == kQuotedIdentifier;
    if (is_name && tokens[index + 1].Matches(".")) {
      ++index;
      qualifier_token_count += 2;
      continue;
    }
    const size_t start_index = index - std::exchange(qualifier_token_count, 0);
    std::string_view alias_definition;
    std::optional<size_t> parameter_index;
    if (token.kind == kParameter) parameter_index = CountParameters(token.text) - 1;
    if (is_name && !StartsTextCall(tokens.subspan(index)) && !IsTextTypeName(token) &&
        !token.Matches("from") && !token.Matches("for")) {
      const auto alias = aliases.find(ConvertToLowerCase(token.GetValue()));
      if (alias == aliases.end() || tokens[index + 1].Matches("(")) return std::nullopt;
      alias_definition = alias->second;
      parameter_index = CountParameters(alias_definition) - 1;
    }
    const std::string_view text = parameter_index ? literals.at(*parameter_index) : token.text;
    if (!text_index && parameter_index && text.starts_with('\'') &&
        text.find_first_of("123456789") != std::string_view::npos) {
      text_index = parameter_index;
      call.alias_definition = alias_definition;
      if (!alias_definition.empty())
        call.alias_reference = GetSourceText(tokens.first(index + 1).subspan(start_index));
    }
    expression.append(token.separator.empty() && token.kind == kSymbol ? "" : " ").append(text);
    if (token.Matches("(") || token.Matches("[")) ++depth;
    if ((!token.Matches(")") && !token.Matches("]")) || --depth > 0 || tokens[index + 1].Matches("["))
      continue;
    if (!text_index) return std::nullopt;
    call.source = GetSourceText(tokens.first(index + 1));
    call.expression = std::move(expression);
    call.parameter_index = *text_index;
    tokens = tokens.subspan(index + 1);
    return call;
  }
  return std::nullopt;
}

}  // namespace

std::vector<TextCall> ListTextCalls(std::string_view sql, const std::vector<std::string>& literals) {
  std::vector<SqlToken> all_tokens = TokenizeSql(sql);
  all_tokens.emplace_back();
  const Aliases aliases = ListAliases(all_tokens);
  std::vector<TextCall> calls;
  for (Tokens tokens = all_tokens; !tokens.empty();) {
    if (std::optional<TextCall> call =
            StartsTextCall(tokens) ? TakeTextCall(tokens, aliases, literals) : std::nullopt) {
      calls.push_back(std::move(*call));
    } else {
      tokens = tokens.subspan(1);
    }
  }
  return calls;
}

}  // namespace tercet::postgres
