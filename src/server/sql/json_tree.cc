#include "server/sql/json_tree.h"

#include <algorithm>

#include "common/ascii.h"

namespace tercet {

using nlohmann::json;

namespace {

// Whether `operand` starts with a literal that follows `date(` in `sql`.
bool IsDateMacroArgument(const json& operand, const std::string& sql) {
  size_t location = sql.size();
  for (const json* constant : ListNodes(operand, "expression_class", "BOUND_CONSTANT"))
    location = std::min(location, constant->value("query_location", sql.size()));
  if (location == sql.size()) return false;
  const std::string prefix = sql.substr(0, location);
  const std::vector<SqlToken> tokens = TokenizeSql(prefix);
  const auto name = std::find_if(tokens.rbegin(), tokens.rend(), [](const SqlToken& token) {
    return !token.Matches("(") && !token.Matches("timestamp");
  });
  return name != tokens.rbegin() && name != tokens.rend() && name->Matches("date");
}

// The casts among the descendants of `node` that belong to no nested SELECT.
void AppendOwnCasts(const json& node, std::vector<const json*>& casts) {
  for (const json& child : node) {
    if (!child.is_structured() || (child.contains("type") && child.at("type") == "SELECT_NODE")) continue;
    if (child.contains("class") && child.at("class") == "CAST") casts.push_back(&child);
    AppendOwnCasts(child, casts);
  }
}

json RemoveLocationsAndAliases(json node) {
  if (node.is_object()) {
    node.erase("query_location");
    node.erase("alias");
  }
  for (json& child : node) {
    if (child.is_structured()) child = RemoveLocationsAndAliases(std::move(child));
  }
  return node;
}

}  // namespace

std::vector<const json*> ListNodes(const json& tree, const char* key, const char* value) {
  std::vector<const json*> nodes;
  for (std::vector<const json*> pending = {&tree}; !pending.empty();) {
    const json& node = *pending.back();
    pending.pop_back();
    if (node.contains(key) && node.at(key) == value) nodes.push_back(&node);
    for (const json& child : node) {
      if (child.is_structured()) pending.push_back(&child);
    }
  }
  return nodes;
}

// An implicit cast has no location, or that of its operand. The cast of the macro date() has none either.
bool IsExplicitCast(const json& cast, const std::string& sql) {
  const auto location = cast.value("query_location", sql.size());
  if (location >= sql.size())
    return cast.at("return_type").at("id") == "DATE" && IsDateMacroArgument(cast.at("child"), sql);
  if (location == cast.at("child").value("query_location", sql.size())) return false;
  const std::string text =
      ConvertToLowerCase(sql.substr(location, sql.find_first_of("( ", location) - location));
  return text.starts_with("::") || text == "cast" || text == "try_cast";
}

bool IsReferencedCast(const json& cast, const std::string& sql) {
  const auto location = cast.value("query_location", sql.size());
  const auto operand_location = cast.at("child").value("query_location", sql.size());
  if (location >= sql.size() || operand_location >= location) return false;
  std::vector<SqlToken> tokens = TokenizeSql(std::string_view(sql).substr(location));
  tokens.resize(2);
  using enum SqlToken::Kind;
  return (tokens[0].kind == kNumber || tokens[0].kind == kWord || tokens[0].kind == kQuotedIdentifier) &&
         !tokens[1].Matches("(");
}

std::vector<const json*> ListWrittenCasts(const json& syntax_tree, const json& cast, const std::string& sql) {
  const bool is_explicit = IsExplicitCast(cast, sql);
  if (!is_explicit && !IsReferencedCast(cast, sql)) return {};
  const json::json_pointer location(is_explicit ? "/query_location" : "/child/query_location");
  for (const json* select : ListNodes(syntax_tree, "type", "SELECT_NODE")) {
    std::vector<const json*> casts;
    AppendOwnCasts(*select, casts);
    const auto written = std::ranges::find(casts, cast.value(location, json()),
                                           [&](const json* node) { return node->value(location, json()); });
    if (written == casts.end()) continue;
    const json expression = RemoveLocationsAndAliases(**written);
    std::erase_if(casts, [&](const json* node) { return RemoveLocationsAndAliases(*node) != expression; });
    return casts;
  }
  return {};
}

SqlToken FindUnsizedTypeName(const json& cast, const std::string& sql) {
  const auto text =
      std::string_view(sql).substr(std::min(cast.value("query_location", sql.size()), sql.size()));
  std::vector<SqlToken> tokens = TokenizeSql(text);
  const size_t token_count = tokens.size();
  tokens.resize(token_count + 4);
  size_t index = 2;  // after `::` or `CAST(`
  if (!tokens.front().Matches(":")) {
    for (size_t depth = 0; index < token_count && (depth > 0 || !tokens[index].Matches("as")); ++index) {
      if (tokens[index].Matches("(")) ++depth;
      if (tokens[index].Matches(")")) --depth;
    }
    ++index;
  }
  return index >= token_count || tokens[index + 1].Matches("(") ? SqlToken() : tokens[index];
}

}  // namespace tercet
