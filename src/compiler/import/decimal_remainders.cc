#include "compiler/import/decimal_remainders.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/ascii.h"

namespace tercet::importer {
namespace {

class RemainderMarker {
 public:
  explicit RemainderMarker(const Json& syntax_tree) { FindExplicitCasts(syntax_tree, {}); }

  void MarkCalls(Json& json) const {
    if (!json.is_structured()) return;
    for (Json& member : json) MarkCalls(member);
    if (!json.contains("expression_class") || json.at("expression_class") != "BOUND_FUNCTION" ||
        FindFunction(FunctionKind::kScalar, GetString(json, "name")) != Function::kModulo)
      return;
    const Json& operands = json.at("children");
    const auto is_implicit_cast = [&](const Json& operand) { return IsImplicitCast(operand); };
    const auto is_decimal = [](const Json& cast) { return GetType(cast.at("child")) == "DECIMAL"; };
    if (std::ranges::all_of(operands, is_implicit_cast) && std::ranges::any_of(operands, is_decimal))
      json[kDecimalRemainderKey] = true;
  }

 private:
  static std::string GetType(const Json& expression) {
    if (expression.contains("return_type")) return GetString(expression.at("return_type"), "id");
    return expression.contains("value") ? GetString(expression.at("value").at("type"), "id") : "BOOLEAN";
  }

  // The lower-case name in the column reference `node`.
  static std::string GetColumnName(const Json& node) {
    return ConvertToLowerCase(node.at("column_names").back().get<std::string>());
  }

  // The binder replaces a COALESCE of one argument with that argument.
  static const Json* SkipCoalesce(const Json* node) {
    while (node->contains("class") && node->at("type") == "OPERATOR_COALESCE" &&
           node->at("children").size() == 1)
      node = &node->at("children").front();
    return node;
  }

  // `aliases` are those of the enclosing select lists that stand for a cast to DOUBLE.
  static bool IsCastToDouble(const Json& expression, const std::set<std::string>& aliases) {
    const Json& node = *SkipCoalesce(&expression);
    if (!node.contains("class")) return false;
    return (node.at("class") == "CAST" && node.at("cast_type").at("id") == "DOUBLE") ||
           (node.at("class") == "COLUMN_REF" && aliases.contains(GetColumnName(node)));
  }

  void FindExplicitCasts(const Json& node, const std::set<std::string>& outer_aliases) {
    if (!node.is_structured()) return;
    std::set<std::string> own_aliases;
    const bool is_select = node.contains("select_list");
    if (is_select) {
      own_aliases = outer_aliases;
      for (const Json& item : node.at("select_list")) {
        const std::string alias = ConvertToLowerCase(GetString(item, "alias"));
        if (IsCastToDouble(item, own_aliases)) {
          own_aliases.insert(alias);
        } else {
          own_aliases.erase(alias);
        }
      }
    }
    const std::set<std::string>& aliases = is_select ? own_aliases : outer_aliases;
    // A typed literal has no location, like some operands of the binder's casts.
    const bool is_literal = node.contains("cast_type") && node.at("child").at("class") == "CONSTANT" &&
                            node.at("child").at("value").at("type").at("id") == "VARCHAR";
    if (!is_literal && IsCastToDouble(node, aliases)) {
      explicit_casts_[node.at("query_location").get<uint64_t>()] =
          SkipCoalesce(&node)->contains("column_names") ? GetColumnName(*SkipCoalesce(&node)) : "";
    }
    for (const Json& member : node) FindExplicitCasts(member, aliases);
  }

  // True for the binder's cast of an integer or a DECIMAL to DOUBLE, which has the location of its operand.
  bool IsImplicitCast(const Json& json) const {
    if (json.at("expression_class") != "BOUND_CAST" || GetType(json) != "DOUBLE") return false;
    const Json& operand = json.at("child");
    if (GetType(operand) != "DECIMAL" && ParseType(GetType(operand)).kind != TypeKind::kInteger) return false;
    const auto cast = explicit_casts_.find(json.at("query_location").get<uint64_t>());
    // A column hides an alias of the same name.
    return cast == explicit_casts_.end() ||
           (!cast->second.empty() && cast->second == ConvertToLowerCase(operand.value("alias", "")));
  }

  std::map<uint64_t, std::string> explicit_casts_;  // by location: the alias that names the cast there, or ""
};

}  // namespace

void MarkDecimalRemainders(Json& plan, const Json& syntax_tree) {
  RemainderMarker(syntax_tree).MarkCalls(plan);
}

}  // namespace tercet::importer
