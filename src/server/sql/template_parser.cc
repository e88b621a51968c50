#include "server/sql/template_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "common/crypto.h"
#include "common/error.h"
#include "common/sql_type.h"
#include "server/sql/sql_tokens.h"

namespace tercet {
namespace {

using Tokens = std::span<const SqlToken>;
using enum SqlToken::Kind;

// Each Take function removes a construct from the start of `tokens`, if it is there.
bool TakeToken(Tokens& tokens, std::string_view lower_case_text) {
  if (tokens.empty() || !tokens[0].Matches(lower_case_text)) return false;
  tokens = tokens.subspan(1);
  return true;
}

// $name or $1.
std::optional<std::string> TakePlaceholder(Tokens& tokens) {
  if (!tokens.empty() && tokens[0].kind == kParameter)
    return std::string(std::exchange(tokens, tokens.subspan(1))[0].text.substr(1));
  if (tokens.size() < 2 || tokens[0].text != "$" || tokens[1].kind != kWord || !tokens[1].separator.empty())
    return std::nullopt;
  return std::exchange(tokens, tokens.subspan(2))[1].GetValue();
}

// A number, TRUE, FALSE, 'text', or DATE, TIMESTAMP or DOUBLE 'text', in at most one pair of parentheses.
std::optional<std::string> TakeLiteral(Tokens& tokens) {
  const bool has_parentheses = TakeToken(tokens, "(");
  const bool is_timestamp = TakeToken(tokens, "timestamp");
  if (!is_timestamp && !TakeToken(tokens, "date")) TakeToken(tokens, "double");
  const std::string sign = TakeToken(tokens, "-") ? "-" : "";
  if (tokens.empty()) return std::nullopt;
  const SqlToken& token = std::exchange(tokens, tokens.subspan(1))[0];
  const bool is_unsigned_literal =
      (token.kind == kString && token.text[0] == '\'') || token.Matches("true") || token.Matches("false");
  if (token.kind != kNumber && (!is_unsigned_literal || !sign.empty())) return std::nullopt;
  if (has_parentheses && !TakeToken(tokens, ")")) return std::nullopt;
  std::string literal = sign + token.GetValue();
  constexpr std::string_view kMidnight = " 00:00:00";
  if (is_timestamp && literal.ends_with(kMidnight)) literal.resize(literal.size() - kMidnight.size());
  return literal;
}

std::string TakeType(Tokens& tokens) {
  std::string type;
  for (; !tokens.empty() && !tokens[0].Matches("between") && !tokens[0].Matches("in");
       tokens = tokens.subspan(1))
    type += tokens[0].text;
  std::ranges::transform(type, type.begin(), [](unsigned char letter) { return std::toupper(letter); });
  if (type == "INT") return "INTEGER";
  return type == "TEXT" ? "VARCHAR" : type;
}

// TYPE BETWEEN a AND b, TYPE IN (a, ...), or BOOLEAN.
QueryParameter ParseDeclaration(Tokens tokens) {
  QueryParameter parameter{.type = TakeType(tokens)};
  if (parameter.type == "BOOLEAN" && tokens.empty()) return {parameter.type, {"false", "true"}};
  const auto require = [](bool condition) {
    if (!condition) throw UserError("expected TYPE BETWEEN minimum AND maximum, or TYPE IN (value, ...)");
  };
  const auto take_value = [&] {
    const std::optional<std::string> literal = TakeLiteral(tokens);
    require(literal.has_value());
    parameter.values.push_back(CanonicalizeValue(parameter.type, literal.value_or("")));
  };
  parameter.is_range = TakeToken(tokens, "between");
  require(parameter.is_range || (TakeToken(tokens, "in") && TakeToken(tokens, "(")));
  take_value();
  if (parameter.is_range) {
    require(TakeToken(tokens, "and"));
    take_value();
  } else {
    while (TakeToken(tokens, ",")) take_value();
    require(TakeToken(tokens, ")"));
  }
  require(tokens.empty());
  return parameter;
}

void ParseDeclarations(std::string comments, QueryTemplate& query_template) {
  std::ranges::replace(comments, '\r', '\n');
  for (const auto range : std::views::split(comments, '\n')) {
    const std::string_view line(range.begin(), range.end());
    const size_t offset = line.find("--");
    if (offset == std::string_view::npos) continue;
    const std::vector<SqlToken> line_tokens = TokenizeSql(line.substr(offset + 2));
    Tokens tokens = line_tokens;
    const std::optional<std::string> name =
        TakeToken(tokens, "param") ? TakePlaceholder(tokens) : std::nullopt;
    if (!name) continue;
    try {
      if (std::ranges::count(query_template.placeholders, *name) == 0) throw UserError("it is not used");
      if (!query_template.parameters.emplace(*name, ParseDeclaration(tokens)).second)
        throw UserError("it is declared twice");
    } catch (const UserError& error) {
      throw UserError(fmt::format("the declaration of parameter ${}: {}", *name, error.what()));
    }
  }
}

// Where the literal after `fragment` would be a position, a macro's expansion has a further `coalesce`.
bool TakeFragment(Tokens& tokens, const std::string& fragment) {
  const std::vector<SqlToken> expected_tokens = TokenizeSql(fragment);
  Tokens rest = tokens;
  for (Tokens expected = expected_tokens; !expected.empty(); expected = expected.subspan(1)) {
    if (std::ranges::all_of(expected, [](const SqlToken& token) { return token.Matches("("); }))
      TakeToken(rest, "coalesce");
    if (rest.empty() || rest[0].text != expected[0].text) return false;
    rest = rest.subspan(1);
  }
  tokens = rest;
  return true;
}

// Whether a cast of `literal` to `type` leaves it the same value of a parameter of `parameter_type`.
bool KeepsValue(const std::string& type, bool has_precision, const std::string& literal,
                const SqlType& parameter_type) {
  static const std::set<std::string> kIntegerTypes = {"smallint", "integer", "int", "bigint",
                                                      "int2",     "int4",    "int8"};
  if (type == "text" || type == "varchar") return true;
  if (type == "date") return parameter_type.kind == TypeKind::kDate;
  if (type == "bool" || type == "boolean") return parameter_type.kind == TypeKind::kBoolean;
  if (!IsIntegerOrDecimal(parameter_type)) return false;
  constexpr size_t kDefaultScale = 3;  // DuckDB's, for a DECIMAL without a precision
  if (type == "numeric" || type == "decimal")
    return has_precision || CountFractionDigits(literal) <= kDefaultScale;
  return kIntegerTypes.contains(type) && literal.find('.') == std::string::npos;
}

// The ::type that some clients append to a literal. It may also spell the parameter's own type.
bool TakeCast(Tokens& tokens, const std::string& literal, const QueryParameter& parameter) {
  if (!TakeToken(tokens, ":") || !TakeToken(tokens, ":") || tokens.empty()) return false;
  const std::string type = std::exchange(tokens, tokens.subspan(1))[0].GetValue();
  const size_t offset = parameter.type.find('(');
  const bool has_precision = (type == "numeric" || type == "decimal") && offset != std::string::npos &&
                             TakeFragment(tokens, parameter.type.substr(offset));
  return KeepsValue(type, has_precision, literal, ParseType(parameter.type));
}

struct MatchedValue {
  std::string name;  // of the template's parameter
  std::string text;  // a literal's value, or $N
  bool is_parameter = false;
};

// What `sql` has at each placeholder of `query_template`; empty if its other tokens differ.
std::vector<MatchedValue> MatchPlaceholders(const QueryTemplate& query_template, std::string_view sql) {
  const std::string normalized = NormalizeSql(sql);
  const std::vector<SqlToken> all_tokens = TokenizeSql(normalized);
  Tokens tokens = all_tokens;
  if (!TakeFragment(tokens, query_template.fragments.at(0))) return {};
  std::vector<MatchedValue> values;
  for (const std::string& name : query_template.placeholders) {
    const bool is_parameter = !tokens.empty() && tokens[0].kind == kParameter;
    const std::optional<std::string> text = is_parameter ? TakePlaceholder(tokens) : TakeLiteral(tokens);
    if (!text) return {};
    values.push_back({name, is_parameter ? "$" + *text : *text, is_parameter});
    const std::string& fragment = query_template.fragments.at(values.size());
    if (Tokens rest = tokens;
        TakeCast(rest, *text, query_template.parameters.at(name)) && TakeFragment(rest, fragment)) {
      tokens = rest;
    } else if (!TakeFragment(tokens, fragment)) {
      return {};
    }
  }
  return tokens.empty() ? values : std::vector<MatchedValue>();
}

}  // namespace

size_t CountFractionDigits(const std::string& number) {
  const size_t point_offset = number.find('.');
  return point_offset == std::string::npos ? 0 : number.find_last_not_of('0') - point_offset;
}

std::optional<QueryTemplate> ParseTemplate(std::string_view sql) {
  const std::string normalized = NormalizeSql(sql);
  const std::vector<SqlToken> all_tokens = TokenizeSql(normalized);
  QueryTemplate query_template;
  const char* fragment_start = normalized.data();
  for (Tokens tokens = all_tokens; !tokens.empty();) {
    const char* start = tokens[0].text.data();
    if (const std::optional<std::string> name = TakePlaceholder(tokens)) {
      query_template.fragments.emplace_back(fragment_start, start);
      query_template.placeholders.push_back(*name);
      fragment_start = start + 1 + name->size();
    } else {
      tokens = tokens.subspan(1);
    }
  }
  if (query_template.placeholders.empty()) return std::nullopt;
  query_template.fragments.emplace_back(fragment_start, normalized.data() + normalized.size());
  for (const SqlToken& token : TokenizeSql(sql))
    ParseDeclarations(std::string(token.separator), query_template);
  for (const std::string& name : query_template.placeholders) {
    if (query_template.parameters.contains(name)) continue;
    throw UserError(
        fmt::format("parameter ${0} is not declared; start the file with a line such as `-- param ${0} "
                    "INTEGER BETWEEN 1 AND 90`",
                    name));
  }
  return query_template;
}

std::optional<QueryArguments> MatchTemplate(const QueryTemplate& query_template, std::string_view sql) {
  const std::vector<MatchedValue> values = MatchPlaceholders(query_template, sql);
  QueryArguments arguments;
  for (const auto& [name, text, is_parameter] : values) {
    if (is_parameter || arguments.emplace(name, text).first->second != text) return std::nullopt;
  }
  return values.empty() ? std::nullopt : std::optional(arguments);
}

std::multimap<std::string, std::string> MatchParameterTypes(std::string_view template_sql,
                                                            std::string_view sql) {
  std::multimap<std::string, std::string> types;
  const std::optional<QueryTemplate> query_template = ParseTemplate(template_sql);
  if (!query_template) return types;
  for (const auto& [name, text, is_parameter] : MatchPlaceholders(*query_template, sql)) {
    if (is_parameter) types.emplace(text, query_template->parameters.at(name).type);
  }
  return types;
}

std::vector<QueryText> BindExampleArguments(std::vector<QueryText> queries, const QueryArguments& arguments) {
  for (QueryText& query : queries) {
    try {
      if (const std::optional<QueryTemplate> query_template = ParseTemplate(query.sql))
        query.sql = query_template->BindArguments(query_template->AddExampleArguments(arguments));
    } catch (const UserError& error) {
      throw UserError(fmt::format("{} is refused: {}", query.name, error.what()));
    }
  }
  return queries;
}

std::string ComputeQueryId(const std::string& sql) {
  const std::optional<QueryTemplate> query_template = ParseTemplate(sql);
  return query_template ? query_template->ComputeId() : ComputeSha256Hex(NormalizeSql(sql));
}

}  // namespace tercet
