#include "server/sql/views/normal_form.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ascii.h"
#include "common/reference/syntax_tree.h"
#include "plan/function.h"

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

// Whether a join of `query` may merge columns, so that `name` differs from `table.name`.
bool MayMergeColumns(const Json& query) {
  return reference::ContainsNode(query.value("from_table", Json()), [](const Json& node) {
    return HasMember(node, "ref_type", "NATURAL") || !node.value("using_columns", Json()).empty();
  });
}

// Whether an output of `query` may have the name of the column `column_names`, but another value.
bool MayHaveOtherOutput(const Json& query, const Json& column_names) {
  const std::string name = ConvertToLowerCase(column_names.back());
  const bool is_qualified = column_names.size() > 1;
  const auto has_name = [&](const Json& output) {
    if (HasMember(output, "class", "STAR"))
      return !output.at("replace_list").empty() || !output.value("rename_list", Json()).empty() ||
             !HasMember(output, "alias", "") || is_qualified ||
             (!HasMember(output, "relation_name", "") && MayMergeColumns(query));
    const Json output_names = output.value("column_names", Json());
    if (output_names == column_names) return false;
    if (!HasMember(output, "alias", "")) return ConvertToLowerCase(output.at("alias")) == name;
    return !output_names.empty() && ConvertToLowerCase(output_names.back()) == name &&
           (is_qualified || MayMergeColumns(query));
  };
  return std::ranges::any_of(query.value("select_list", Json::array()), has_name);
}

// Whether the binder may take `column`, as a term of ORDER BY, for another output of `query`.
bool MayNameOutput(const Json& column, const Json& query) {
  return column.at("column_names").size() == 1 && MayHaveOtherOutput(query, column.at("column_names"));
}

// The binder names an output before it expands a macro, so a call never has the name of a column. That name
// is harmless only in the outermost query, and if it cannot mean anything else there.
void MarkUnnamedOutputs(Json& query, bool is_outermost) {
  for (Json& output : query.at("select_list")) {
    if (!output.contains(kWasWrapped) || !HasMember(output, "class", "COLUMN_REF") ||
        !HasMember(output, "alias", ""))
      continue;
    const Json& column_names = output.at("column_names");
    if (!is_outermost || MayHaveOtherOutput(query, column_names) ||
        (column_names.size() > 1 && MayMergeColumns(query)))
      output["is_unnamed"] = true;
  }
}

// Whether `node` has the unqualified name `name` outside the arguments of aggregates.
// NOLINTNEXTLINE(misc-no-recursion): the parser bounds the depth
bool MayReadAlias(const Json& node, const std::string& name) {
  if (HasMember(node, "class", "COLUMN_REF"))
    return ConvertToLowerCase(node.at("column_names").at(0)) == name;
  if (!node.is_structured() ||
      (HasMember(node, "class", "FUNCTION") &&
       FindFunction(FunctionKind::kAggregate, node.at("function_name").get<std::string>())))
    return false;
  return std::ranges::any_of(node, [&](const Json& child) { return MayReadAlias(child, name); });
}

// Whether the GROUP BY term `term` may name `output`, a column at `position`. A column's name precedes an
// alias.
bool MayReferToOutput(const Json& term, const Json& output, size_t position) {
  if (HasMember(term, "class", "CONSTANT")) return term.at("value").value("value", Json()) == position;
  const std::string alias = ConvertToLowerCase(output.at("alias"));
  return HasMember(term, "class", "COLUMN_REF") &&
         ConvertToLowerCase(term.at("column_names").at(0)) == alias &&
         ConvertToLowerCase(output.at("column_names").back()) != alias;
}

// The columns among the terms of GROUP BY in `query`, and among the outputs that those may name.
std::vector<Json*> ListGroupedColumns(Json& query) {
  std::vector<Json*> keys;
  for (Json& term : query.at("group_expressions")) {
    if (HasMember(term, "class", "COLUMN_REF")) keys.push_back(&term);
    size_t position = 0;
    for (Json& output : query.at("select_list")) {
      ++position;
      if (HasMember(output, "class", "COLUMN_REF") && MayReferToOutput(term, output, position))
        keys.push_back(&output);
    }
  }
  return keys;
}

// A call is another group key than the column that it expands to. That matters in grouping sets, and in
// HAVING, where the binder prefers an alias to a column of its name unless that column itself is a key.
void MarkUnmatchedGroupKeys(Json& query) {
  const std::vector<Json*> keys = ListGroupedColumns(query);
  for (Json* key : keys) {
    if (!key->contains(kWasWrapped)) continue;
    const Json& column_names = key->at("column_names");
    const std::string name = ConvertToLowerCase(column_names.back());
    const auto is_plain_column = [&](const Json* other) {
      return !other->contains(kWasWrapped) && ConvertToLowerCase(other->at("column_names").back()) == name;
    };
    if ((query.at("group_sets").size() > 1 && std::ranges::any_of(keys, is_plain_column)) ||
        (MayReadAlias(query.at("having"), name) && MayHaveOtherOutput(query, column_names) &&
         MayHaveOtherOutput(query, Json::array({column_names.back()}))))
      (*key)["is_unmatched"] = true;
  }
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
  reference::VisitNodes(query, [&](Json& node) {
    if (!node.contains("select_list")) return;
    MarkUnnamedOutputs(node, /*is_outermost=*/&node == &query);
    MarkUnmatchedGroupKeys(node);
  });
  reference::VisitNodes(query, [](Json& node) {
    node.erase(kWasWrapped);
    if (node.contains("group_sets")) InlineGroupKeys(node);
  });
  return query;
}

}  // namespace tercet
