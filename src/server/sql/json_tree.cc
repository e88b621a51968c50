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

// Whether two column references can name one column, as `r.amount` and `Amount` do.
bool HaveCommonSuffix(const json& left_names, const json& right_names) {
  const auto convert_name = [](const json& name) { return ConvertToLowerCase(name.get<std::string>()); };
  for (size_t count = 1; count <= std::min(left_names.size(), right_names.size()); ++count) {
    if (convert_name(left_names[left_names.size() - count]) !=
        convert_name(right_names[right_names.size() - count]))
      return false;
  }
  return true;
}

// Compares two nodes of a syntax tree without their locations and aliases.
bool AreEqualExpressions(const json& left, const json& right) {
  if (!left.is_structured() || left.type() != right.type() || left.size() != right.size())
    return left == right;
  if (left.is_array()) return std::ranges::equal(left, right, AreEqualExpressions);
  for (const auto& [key, member] : left.items()) {
    if (key == "query_location" || key == "alias") continue;
    if (!right.contains(key) ||
        !(key == "column_names" ? HaveCommonSuffix : AreEqualExpressions)(member, right.at(key)))
      return false;
  }
  return true;
}

// The output of `select` that the position or alias at `location` in its GROUP BY refers to, or null.
const json* FindGroupedOutput(const json& select, const json& location) {
  const json& outputs = select.at("select_list");
  // The expansion of a star shifts the positions.
  if (std::ranges::any_of(outputs, [](const json& output) { return output.at("class") == "STAR"; }))
    return nullptr;
  for (const json& group : select.at("group_expressions")) {
    if (group.at("query_location") != location) continue;
    for (size_t index = 0; index < outputs.size(); ++index) {
      if (group.at("class") == "CONSTANT"
              ? group.at("value").value("value", json()) == index + 1
              : group.at("class") == "COLUMN_REF" &&
                    HaveCommonSuffix(group.at("column_names"), json::array({outputs[index].at("alias")})))
        return &outputs[index];
    }
  }
  return nullptr;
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
  const bool has_location = is_explicit || IsReferencedCast(cast, sql);
  const json::json_pointer location(is_explicit ? "/query_location" : "/child/query_location");
  for (const json* select : ListNodes(syntax_tree, "type", "SELECT_NODE")) {
    std::vector<const json*> casts;
    AppendOwnCasts(*select, casts);
    const auto match = std::ranges::find(casts, cast.value(location, json()),
                                         [&](const json* node) { return node->value(location, json()); });
    const json* written = has_location && match != casts.end()
                              ? *match
                              : FindGroupedOutput(*select, cast.value("query_location", json()));
    if (written == nullptr) continue;
    std::erase_if(casts, [&](const json* node) { return !AreEqualExpressions(*node, *written); });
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
