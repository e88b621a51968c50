#include "server/postgres/answer_tables/direct_evaluation.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <set>

#include "common/ascii.h"
#include "plan/function.h"
#include "server/sql/json_tree.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

bool HasNode(const json& tree, const char* key, const char* value) {
  return !ListNodes(tree, key, value).empty();
}

bool IsAllowedCall(const json* call) {
  // Besides the functions of reports: DuckDB's macros over them, and the statement's time.
  static const std::set<std::string> kOtherNames = {
      "array_to_string", "date",  "date_add", "generate_subscripts", "now", "nullif", "round_even",
      "split_part",      "today", "unnest",   "weighted_avg"};
  // Reports correct comparisons of row values, and fail on text with part of a character.
  static const std::set<std::string> kCorrectedNames = {"row", "format", "printf"};
  using enum FunctionKind;
  const std::string name = ConvertToLowerCase(call->value("function_name", ""));
  const std::string qualifier = call->value("catalog", "") + call->value("schema", "");
  return (qualifier.empty() || qualifier == "main") && !kCorrectedNames.contains(name) &&
         (kOtherNames.contains(name) ||
          std::ranges::any_of(std::array{kScalar, kAggregate, kWindow},
                              [&](FunctionKind kind) { return FindFunction(kind, name).has_value(); }));
}

bool HasExplicitKeysOrNoHaving(const json* select) {
  return select->at("aggregate_handling") != "FORCE_AGGREGATES" || select->at("having").is_null();
}

// The offset of the `bound` ("start" or "end") of a frame from the current row, or a value nearer to the
// other bound. std::nullopt if the text does not show it.
std::optional<double> FindFrameOffset(const json& window, const std::string& bound) {
  const std::string kind = window.at(bound);
  const double sign = kind.find("PRECEDING") == std::string::npos ? 1 : -1;
  if (kind.starts_with("UNBOUNDED_")) return sign * std::numeric_limits<double>::infinity();
  if (kind.starts_with("CURRENT_ROW")) return 0;
  const json offset = window.value(json::json_pointer("/" + bound + "_expr/value/value"), json());
  if (offset.is_number_unsigned() && window.at(bound + "_expr").at("value").at("type").at("id") != "DECIMAL")
    return sign * offset.get<double>();
  // DuckDB refuses a negative RANGE offset.
  if (kind.ends_with("_RANGE") && (sign < 0) == (bound == "start")) return 0;
  return std::nullopt;
}

// Over a frame that starts after its end, DuckDB gives negative counts and uninitialized quantiles.
bool HasOrderedBounds(const json* window) {
  const std::optional<double> start = FindFrameOffset(*window, "start");
  const std::optional<double> end = FindFrameOffset(*window, "end");
  return start && end && *start <= *end;
}

bool IsAllowedSyntax(const json& tree) {
  // DuckDB 1.5.1 returns uninitialized values for TRY in a conditional branch.
  if (HasNode(tree, "type", "OPERATOR_TRY")) return false;
  // The call of a table function is a node of class FUNCTION too.
  return !HasNode(tree, "type", "SHOW_REF") && !HasNode(tree, "type", "VALUE_PARAMETER") &&
         std::ranges::all_of(ListNodes(tree, "class", "FUNCTION"), IsAllowedCall) &&
         std::ranges::all_of(ListNodes(tree, "class", "WINDOW"), IsAllowedCall) &&
         std::ranges::all_of(ListNodes(tree, "class", "WINDOW"), HasOrderedBounds) &&
         std::ranges::all_of(ListNodes(tree, "type", "SELECT_NODE"), HasExplicitKeysOrNoHaving);
}

bool IsAllowedAggregate(const json* call) {
  static const std::set<std::string> kAllowedNames = {
      "count_star", "count",  "count_if",   "min",     "max",     "any_value", "first",
      "last",       "list",   "string_agg", "arg_min", "arg_max", "bool_and",  "bool_or",
      "bit_and",    "bit_or", "bit_xor",    "median",  "mode"};
  const auto function = FindFunction(FunctionKind::kAggregate, call->at("name").get<std::string>());
  if (function == Function::kSum || function == Function::kAvg)
    return !HasNode(call->at("arguments"), "id", "DOUBLE");
  return function && std::ranges::any_of(kAllowedNames, [&](const std::string& name) {
           return FindFunction(FunctionKind::kAggregate, name) == function;
         });
}

// `input` is the operator whose rows `call` reads.
bool IsAllowedWindowCall(const json& call, const json& input) {
  // DuckDB 1.5.1 streams such a window, and then repeats rows of a UNION ALL.
  if (call.at("partitions").empty() && HasNode(input, "type", "LOGICAL_UNION")) return false;
  // It also repeats rows of an outer join under a streamed lead, or lag with a negative offset.
  if (call.at("type") == "WINDOW_LEAD" || call.at("type") == "WINDOW_LAG")
    return !call.at("partitions").empty() || !call.at("orders").empty();
  return call.at("type") != "WINDOW_AGGREGATE" || IsAllowedAggregate(&call);
}

bool HasAggregate(const json& node) { return HasNode(node, "type", "LOGICAL_AGGREGATE_AND_GROUP_BY"); }

// Whether only projections follow the one aggregate of the correlated subquery `node`. Below other operators,
// DuckDB can drop its row over no input.
bool EndsWithOnlyAggregate(const json& node) {
  const std::string type = node.at("type");
  const json& children = node.at("children");
  if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY")
    return node.at("grouping_functions").empty() && !HasAggregate(children);
  // DuckDB joins the distinct outer values with the aggregate.
  const bool has_other_input =
      type == "LOGICAL_MATERIALIZED_CTE" ||
      (type == "LOGICAL_COMPARISON_JOIN" && children.at(0).at("type") == "LOGICAL_DELIM_GET");
  if (has_other_input) return !HasAggregate(children.at(0)) && EndsWithOnlyAggregate(children.at(1));
  return type == "LOGICAL_PROJECTION" && EndsWithOnlyAggregate(children.at(0));
}

// The importer accepts no correlated recursion.
bool IsAllowedCorrelatedSubquery(const json& node) {
  return !HasAggregate(node) ||
         (HasNode(node, "type", "LOGICAL_RECURSIVE_CTE") && EndsWithOnlyAggregate(node));
}

bool IsAllowedOperator(const json& node, const json& plan) {
  static const std::set<std::string> kPlainTypes = {"LOGICAL_GET",
                                                    "LOGICAL_DUMMY_SCAN",
                                                    "LOGICAL_EXPRESSION_GET",
                                                    "LOGICAL_UNNEST",
                                                    "LOGICAL_PROJECTION",
                                                    "LOGICAL_FILTER",
                                                    "LOGICAL_DISTINCT",
                                                    "LOGICAL_ORDER_BY",
                                                    "LOGICAL_LIMIT",
                                                    "LOGICAL_SAMPLE",
                                                    "LOGICAL_UNION",
                                                    "LOGICAL_INTERSECT",
                                                    "LOGICAL_EXCEPT",
                                                    "LOGICAL_MATERIALIZED_CTE",
                                                    "LOGICAL_RECURSIVE_CTE",
                                                    "LOGICAL_CTE_REF",
                                                    "LOGICAL_CROSS_PRODUCT",
                                                    "LOGICAL_COMPARISON_JOIN",
                                                    "LOGICAL_ANY_JOIN",
                                                    "LOGICAL_POSITIONAL_JOIN",
                                                    "LOGICAL_DELIM_GET"};
  const json& children = node.at("children");
  if (!std::ranges::all_of(children, [&](const json& child) { return IsAllowedOperator(child, plan); }))
    return false;
  const std::string type = node.at("type");
  if (type == "LOGICAL_AGGREGATE_AND_GROUP_BY") return node.at("grouping_sets").size() <= 1;
  if (type == "LOGICAL_DELIM_JOIN") return IsAllowedCorrelatedSubquery(children.at(1));
  if (type != "LOGICAL_WINDOW") return kPlainTypes.contains(type);
  const json& input = HasNode(children, "type", "LOGICAL_CTE_REF") ? plan : children;
  return std::ranges::all_of(node.at("expressions"),
                             [&](const json& call) { return IsAllowedWindowCall(call, input); });
}

bool IsAllowedPlan(const json& plan) {
  return IsAllowedOperator(plan, plan) && !HasNode(plan, "id", "UHUGEINT") &&
         std::ranges::all_of(ListNodes(plan, "expression_class", "BOUND_AGGREGATE"), IsAllowedAggregate);
}

// In a regular expression, \C matches part of a character.
bool CanSplitCharacter(const json& node) {
  using enum Function;
  if (!node.contains("function_name") || node.at("children").size() < 2) return false;
  const auto function =
      FindFunction(FunctionKind::kScalar, ConvertToLowerCase(node.value("function_name", "")));
  const json pattern = node.value(json::json_pointer("/children/1/value/value"), json());
  return std::ranges::count(std::array{kRegexpReplace, kRegexpExtract, kRegexpExtractAll, kStringSplitRegex},
                            function) > 0 &&
         (!pattern.is_string() || pattern.get<std::string>().find("\\C") != std::string::npos);
}

// Returns whether the syntax `tree` changed.
bool AddUtf8Checks(json& tree) {
  bool is_changed = false;
  for (json& child : tree) {
    if (child.is_structured()) is_changed |= AddUtf8Checks(child);
  }
  if (!CanSplitCharacter(tree)) return is_changed;
  json call = tree;
  call["alias"] = "";
  tree["function_name"] = "check_utf8";
  tree["children"] = json::array({std::move(call)});
  return true;
}

// The only element of `key` in the serializer's `output`, or null.
json ParseSingleStatement(const std::string& output, const char* key) {
  json document = json::parse(output, nullptr, /*allow_exceptions=*/false);
  return document.contains(key) && document.at(key).size() == 1 ? std::move(document.at(key).at(0)) : json();
}

}  // namespace

bool CanEvaluateDirectly(PublicDatabase& database, const std::string& sql) {
  const json tree = ParseSingleStatement(database.SerializeSyntaxTree(sql), "statements");
  if (tree.is_null() || !IsAllowedSyntax(tree)) return false;
  const json plan = ParseSingleStatement(database.SerializePlan(sql), "plans");
  return !plan.is_null() && IsAllowedPlan(plan);
}

bool PrefersAuxiliaryJoins(PublicDatabase& database, const std::string& sql) {
  const json tree = ParseSingleStatement(database.SerializeSyntaxTree(sql), "statements");
  const auto has_keys = [](const json* node) { return !node->at("orders").empty(); };
  const auto has_peer_offset = [](const json* window) {
    return std::ranges::any_of(std::array{"start", "end"}, [&](const char* bound) {
      const std::string kind = window->at(bound);
      return kind.starts_with("EXPR_") && !kind.ends_with("_ROWS");
    });
  };
  const auto windows = ListNodes(tree, "class", "WINDOW");
  return std::ranges::none_of(windows, has_peer_offset) &&
         (HasNode(tree, "type", "JOIN") || std::ranges::any_of(windows, has_keys) ||
          std::ranges::any_of(ListNodes(tree, "type", "ORDER_MODIFIER"), has_keys));
}

std::string PrepareDirectEvaluation(DuckDbConnection& connection, const std::string& sql, json syntax_tree) {
  if (!AddUtf8Checks(syntax_tree)) return fmt::format("FROM query({})", QuoteString(sql));
  // The argument is a text, a list or a struct. The lambda evaluates it once.
  connection.Execute(
      "CREATE MACRO check_utf8(value) AS list_transform([value], lambda checked_value: "
      "CASE WHEN decode(encode(checked_value::VARCHAR)) IS NOT NULL THEN checked_value END)[1]");
  return fmt::format("FROM json_execute_serialized_sql({})", QuoteString(syntax_tree.dump()));
}

}  // namespace tercet::postgres
