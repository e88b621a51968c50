#include "server/sql/views/normal_form.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "common/ascii.h"
#include "common/reference/syntax_tree.h"

namespace tercet {
namespace {

using reference::HasMember;
using reference::Json;

constexpr const char* kWasWrapped = "was_wrapped";

void ReplaceByOperand(Json& node) {
  Json operand = std::move(node.at("children").at(0));
  operand["alias"] = node.at("alias");
  node = std::move(operand);
}

// The parser does the following to operands in parentheses, but not to the call of a macro.

void FoldNegation(Json& node) {
  static const std::map<Json, Json> kOpposites = {{"COMPARE_IN", "COMPARE_NOT_IN"},
                                                  {"COMPARE_EQUAL", "COMPARE_NOTEQUAL"},
                                                  {"COMPARE_DISTINCT_FROM", "COMPARE_NOT_DISTINCT_FROM"},
                                                  {"COMPARE_NOT_DISTINCT_FROM", "COMPARE_DISTINCT_FROM"},
                                                  {"COMPARE_NOTEQUAL", "COMPARE_EQUAL"},
                                                  {"COMPARE_LESSTHAN", "COMPARE_GREATERTHANOREQUALTO"},
                                                  {"COMPARE_GREATERTHANOREQUALTO", "COMPARE_LESSTHAN"},
                                                  {"COMPARE_GREATERTHAN", "COMPARE_LESSTHANOREQUALTO"},
                                                  {"COMPARE_LESSTHANOREQUALTO", "COMPARE_GREATERTHAN"}};
  const auto opposite = kOpposites.find(node.at("children").at(0).at("type"));
  if (opposite == kOpposites.end()) return;
  ReplaceByOperand(node);
  node["type"] = opposite->second;
}

void FoldSign(Json& node) {
  const Json& operand = node.at("children").at(0);
  if (!HasMember(operand, "class", "CONSTANT")) return;
  const Json number = operand.at("value").value("value", Json());
  if (number.contains("upper")) {
    const uint64_t lower = number.at("lower");
    const int64_t upper = number.at("upper");
    ReplaceByOperand(node);
    node["value"]["value"] = {{"upper", lower == 0 ? -upper : ~upper}, {"lower", -lower}};
    return;
  }
  if (!number.is_number() || number == INT64_MIN) return;
  ReplaceByOperand(node);
  node["value"]["value"] =
      number.is_number_float() ? Json(-number.get<double>()) : Json(-number.get<int64_t>());
}

void FlattenConjunction(Json& node) {
  Json operands = Json::array();
  for (Json& child : node.at("children")) {
    if (child.at("type") != node.at("type")) {
      operands.push_back(std::move(child));
      continue;
    }
    for (Json& operand : child.at("children")) operands.push_back(std::move(operand));
  }
  node["children"] = std::move(operands);
}

// Whether the binder may take `column`, as a term of ORDER BY, for another output of `query`.
bool MayNameOutput(const Json& column, const Json& query) {
  if (column.at("column_names").size() > 1) return false;
  const std::string name = ConvertToLowerCase(column.at("column_names").at(0));
  const auto has_name = [&](const Json& output) {
    if (HasMember(output, "class", "STAR"))
      return !output.at("replace_list").empty() || !output.value("rename_list", Json()).empty() ||
             !HasMember(output, "alias", "");
    return ConvertToLowerCase(output.at("alias")) == name &&
           output.value("column_names", Json()) != column.at("column_names");
  };
  return std::ranges::any_of(query.value("select_list", Json::array()), has_name);
}

// The binder tells positions and aliases from expressions before it expands a macro.
void MarkExpressionTerms(Json& query) {
  const auto mark_term = [&](Json& term, bool is_group) {
    if (!term.contains(kWasWrapped)) return;
    if (HasMember(term, "class", "CONSTANT")
            ? !is_group || (term.at("value").value("value", Json()).is_number_integer() &&
                            !HasMember(term.at("value").at("type"), "id", "DECIMAL"))
            : !is_group && HasMember(term, "class", "COLUMN_REF") && MayNameOutput(term, query))
      term["is_expression"] = true;
  };
  if (query.contains("group_expressions")) {
    for (Json& term : query.at("group_expressions")) mark_term(term, /*is_group=*/true);
  }
  // The outputs must then repeat such a key, to be NULL in the grouping sets that lack it.
  const auto is_marked = [](const Json& term) { return term.contains("is_expression"); };
  if (query.value("group_sets", Json()).size() > 1 &&
      std::ranges::any_of(query.at("group_expressions"), is_marked))
    reference::VisitNodes(query, [&](Json& node) { mark_term(node, /*is_group=*/true); });
  for (Json& modifier : query.at("modifiers")) {
    if (modifier.contains("orders")) {
      for (Json& order : modifier.at("orders")) mark_term(order.at("expression"), /*is_group=*/false);
    }
    if (modifier.contains("distinct_on_targets")) {
      for (Json& term : modifier.at("distinct_on_targets")) mark_term(term, /*is_group=*/false);
    }
  }
}

// The parser merges equal keys.
void InlineGroupKeys(Json& query) {
  for (Json& indexes : query.at("group_sets")) {
    std::set<std::string> keys;
    for (const size_t index : indexes) keys.insert(query.at("group_expressions").at(index).dump());
    indexes = keys;
  }
  query.erase("group_expressions");
}

void NormalizeNode(Json& node) {
  node.erase("query_location");
  node.erase("named_param_map");
  const bool is_unary = node.contains("children") && node.at("children").size() == 1;
  if (is_unary && HasMember(node, "type", "OPERATOR_COALESCE")) {
    ReplaceByOperand(node);
    node[kWasWrapped] = true;
  } else if (is_unary && HasMember(node, "type", "OPERATOR_NOT")) {
    FoldNegation(node);
  } else if (is_unary && HasMember(node, "function_name", "-")) {
    FoldSign(node);
  } else if (HasMember(node, "class", "CONJUNCTION")) {
    FlattenConjunction(node);
  } else if (HasMember(node, "type", "BASE_TABLE") &&
             ConvertToLowerCase(node.at("schema_name")) == "public") {
    node["schema_name"] = "";
  } else if (node.contains("modifiers")) {
    MarkExpressionTerms(node);
  }
}

}  // namespace

Json WrapExpression(Json expression, const Json& alias) {
  return {{"class", "OPERATOR"},
          {"type", "OPERATOR_COALESCE"},
          {"alias", alias},
          {"children", Json::array({std::move(expression)})}};
}

Json MakeNormalForm(Json query) {
  reference::VisitNodes(query, NormalizeNode);
  reference::VisitNodes(query, [](Json& node) {
    node.erase(kWasWrapped);
    if (node.contains("group_sets")) InlineGroupKeys(node);
  });
  return query;
}

}  // namespace tercet
