#include "server/sql/views/definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "common/ascii.h"
#include "common/error.h"
#include "server/api/request_validation.h"

namespace tercet {
namespace {

using Tokens = std::span<const SqlToken>;

[[noreturn]] void FailSyntax(Tokens statement) {
  throw UserError(fmt::format(
      "expected CREATE [OR REPLACE] VIEW name [(columns)] AS query, CREATE [OR REPLACE] MACRO name(parameter "
      "[:= "
      "default], ...) AS expression | TABLE query, or DROP VIEW | MACRO [IF EXISTS] name; found `{:.60}`",
      GetSourceText(statement)));
}

// Removes all of `words` from the start of `tokens`, or nothing.
bool TakeWords(Tokens& tokens, std::initializer_list<std::string_view> words) {
  if (tokens.size() < words.size() ||
      !std::ranges::equal(tokens.first(words.size()), words, &SqlToken::Matches))
    return false;
  tokens = tokens.subspan(words.size());
  return true;
}

// The words of a statement before its name.
struct Command {
  bool is_drop = false;
  bool is_replacement = false;
  bool is_view = false;
  bool is_conditional = false;  // IF [NOT] EXISTS

  const char* GetObjectType() const { return is_view ? "VIEW" : "MACRO"; }
};

std::optional<Command> TakeCommand(Tokens& tokens) {
  Command command{.is_drop = TakeWords(tokens, {"drop"})};
  if (!command.is_drop && !TakeWords(tokens, {"create"})) return std::nullopt;
  command.is_replacement = !command.is_drop && TakeWords(tokens, {"or", "replace"});
  command.is_view = TakeWords(tokens, {"view"});
  if (!command.is_view && !TakeWords(tokens, {"macro"}) && !TakeWords(tokens, {"function"}))
    return std::nullopt;
  command.is_conditional =
      command.is_drop ? TakeWords(tokens, {"if", "exists"}) : TakeWords(tokens, {"if", "not", "exists"});
  return command;
}

std::vector<MacroParameter> ParseParameters(Tokens header, Tokens statement) {
  std::vector<MacroParameter> parameters;
  std::set<std::string> names;
  size_t index = 1;
  if (header.size() == 1) FailSyntax(statement);
  for (const auto& [begin, end] : SplitList(header, index)) {
    const std::string name = GetIdentifier(header[begin]);
    Tokens rest = header.subspan(begin + 1, end - begin - 1);
    if (name.empty() || (!rest.empty() && (!TakeWords(rest, {":", "="}) || rest.empty())))
      FailSyntax(statement);
    if (!names.insert(name).second)
      throw UserError(fmt::format("macro {} has two parameters named {}", header[0].text, name));
    parameters.push_back({name, {rest.begin(), rest.end()}});
  }
  return parameters;
}

void ApplyStatement(Definitions& definitions, Tokens statement) {
  Tokens rest = statement;
  const std::optional<Command> command = TakeCommand(rest);
  if (!command || rest.empty() || (command->is_drop && rest.size() > 1)) FailSyntax(statement);
  const std::string name = GetIdentifier(rest[0]);
  const std::string prefix = fmt::format("CREATE OR REPLACE {} ", command->GetObjectType());
  const auto existing = definitions.find(name);
  if (existing != definitions.end() && !existing->second.starts_with(prefix))
    throw UserError(fmt::format("{} is the name of a {}", name, command->is_view ? "macro" : "view"));
  if (command->is_drop) {
    if (definitions.erase(name) == 0 && !command->is_conditional)
      throw UserError(fmt::format("there is no view or macro {}", rest[0].text));
    return;
  }
  const std::string text = prefix + std::string(GetSourceText(rest));
  ParseDefinition(GetSourceText(statement));
  if (existing == definitions.end() || command->is_replacement) {
    definitions[name] = text;
  } else if (existing->second != text && !command->is_conditional) {
    throw UserError(fmt::format("{} already has another definition; use CREATE OR REPLACE", name));
  }
}

}  // namespace

std::string GetIdentifier(const SqlToken& token) {
  const bool is_identifier =
      token.kind == SqlToken::Kind::kWord || token.kind == SqlToken::Kind::kQuotedIdentifier;
  return is_identifier ? ConvertToLowerCase(token.GetValue()) : "";
}

std::string GetDefinitionCommand(std::string_view sql) {
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  Tokens rest = tokens;
  const std::optional<Command> command = TakeCommand(rest);
  return command ? fmt::format("{} {}", command->is_drop ? "DROP" : "CREATE", command->GetObjectType()) : "";
}

Definition ParseDefinition(std::string_view statement) {
  const std::vector<SqlToken> tokens = TokenizeSql(statement);
  Tokens rest = tokens;
  const std::optional<Command> command = TakeCommand(rest);
  if (!command || command->is_drop || rest.size() < 3 || GetIdentifier(rest[0]).empty()) FailSyntax(tokens);
  size_t last_index = rest[1].Matches("(") ? 1 : 0;
  if (last_index == 1) SplitList(rest, last_index);
  const Tokens header = rest.first(last_index + 1);
  Definition definition{.name = GetIdentifier(rest[0]), .header = {header.begin(), header.end()}};
  rest = rest.subspan(header.size());
  if (!TakeWords(rest, {"as"})) FailSyntax(tokens);
  if (!command->is_view) {
    definition.kind = TakeWords(rest, {"table"}) ? DefinitionKind::kTableMacro : DefinitionKind::kScalarMacro;
    definition.parameters = ParseParameters(header, tokens);
  }
  // The expansion relies on the parentheses that it puts around the body.
  int depth = 0;
  for (const SqlToken& token : rest) {
    depth += GetDepthChange(token);
    const bool is_unterminated = token.kind == SqlToken::Kind::kSymbol &&
                                 (token.text.size() > 1 || token.text == "'" || token.text == "\"");
    if (depth < 0 || is_unterminated || token.Matches(";")) FailSyntax(tokens);
    if (token.kind == SqlToken::Kind::kParameter || token.Matches("$"))
      throw UserError(
          fmt::format("{} contains a $ parameter; pass it as the argument of a macro", definition.name));
  }
  if (rest.empty() || depth != 0) FailSyntax(tokens);
  definition.body.assign(rest.begin(), rest.end());
  return definition;
}

Definitions ApplyStatements(Definitions definitions, std::string_view sql) {
  if (!IsValidUtf8(std::string(sql)) || sql.find('\0') != std::string_view::npos)
    throw UserError("the SQL text is not UTF-8; convert the file");
  const std::vector<SqlToken> tokens = TokenizeSql(sql);
  for (auto begin = tokens.begin(); begin != tokens.end();) {
    const auto end = std::ranges::find(begin, tokens.end(), ";", &SqlToken::text);
    if (end != begin) ApplyStatement(definitions, {begin, end});
    begin = end == tokens.end() ? end : end + 1;
  }
  size_t byte_count = 0;
  for (const auto& [name, statement] : definitions) byte_count += statement.size();
  if (byte_count > kMaxDefinitionBytes)
    throw UserError(
        fmt::format("the views and macros have {} bytes; the limit is {}", byte_count, kMaxDefinitionBytes));
  return definitions;
}

std::vector<TokenRange> SplitList(Tokens tokens, size_t& index) {
  std::vector<TokenRange> elements;
  const size_t open_index = index;
  size_t begin = index + 1;
  for (int depth = 0; index < tokens.size(); ++index) {
    depth += GetDepthChange(tokens[index]);
    if (depth > 1 || (depth == 1 && !tokens[index].Matches(","))) continue;
    if (begin < index) elements.push_back({begin, index});
    if (depth == 0) return elements;
    if (begin == index) break;
    begin = index + 1;
  }
  throw UserError(
      fmt::format("syntax error in the list `{:.60}`", GetSourceText(tokens.subspan(open_index))));
}

int GetDepthChange(const SqlToken& token) {
  if (token.Matches("(") || token.Matches("[") || token.Matches("{")) return 1;
  return token.Matches(")") || token.Matches("]") || token.Matches("}") ? -1 : 0;
}

}  // namespace tercet
