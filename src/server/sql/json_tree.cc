#include "server/sql/json_tree.h"

#include "common/ascii.h"

namespace tercet {

using nlohmann::json;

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

// An implicit cast has no location, or that of its operand.
bool IsExplicitCast(const json& cast, const std::string& sql) {
  const auto location = cast.value("query_location", sql.size());
  if (location >= sql.size() || location == cast.at("child").value("query_location", sql.size()))
    return false;
  const std::string text =
      ConvertToLowerCase(sql.substr(location, sql.find_first_of("( ", location) - location));
  return text.starts_with("::") || text == "cast" || text == "try_cast";
}

}  // namespace tercet
