#include "server/postgres/parameter_syntax.h"

#include <algorithm>

#include "common/ascii.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

bool HasField(const json& node, const char* key, const char* value) {
  return node.contains(key) && node.at(key) == value;
}

bool IsParameter(const json& node) { return HasField(node, "class", "PARAMETER"); }

bool IsRow(const json& node) { return HasField(node, "function_name", "row"); }

bool IsNullTest(const json& node) {
  return HasField(node, "type", "OPERATOR_IS_NULL") || HasField(node, "type", "OPERATOR_IS_NOT_NULL");
}

bool IsArithmetic(const json& node) {
  static const std::set<json> kNames = {"+", "-", "*", "/", "//", "%", "mod"};
  return HasField(node, "class", "FUNCTION") && kNames.contains(node.at("function_name"));
}

// The operand of the arithmetic `node` to which its other operand is tied, or nullptr.
const json* FindTiedOperand(const json& node) {
  if (!IsArithmetic(node)) return nullptr;
  for (const json& child : node.at("children")) {
    if (child.contains("is_tie")) return &child.at("children").at(1);
  }
  return nullptr;
}

// In `x + $1 + $2 + ...` only the first operator can change the type. Whole copies would double at each term.
json SkipTiedOperators(const json& node) {
  const json* operand = FindTiedOperand(node);
  return operand != nullptr && FindTiedOperand(*operand) != nullptr ? *operand : node;
}

bool TieOperand(json& operand, const json& other) {
  if (IsParameter(operand) && !IsParameter(other)) {
    operand = {{"class", "OPERATOR"},
               {"type", "OPERATOR_COALESCE"},
               {"children", {operand, SkipTiedOperators(other)}},
               {"is_tie", true}};
    return true;
  }
  if (!IsRow(operand) || !IsRow(other) || operand["children"].size() != other["children"].size())
    return false;
  bool is_changed = false;
  for (size_t index = 0; index < other["children"].size(); ++index)
    is_changed |= TieOperand(operand["children"][index], other["children"][index]);
  return is_changed;
}

// The first operand is combined with each of the others.
std::vector<json*> ListOperands(json& node) {
  if (HasField(node, "class", "COMPARISON")) return {&node["left"], &node["right"]};
  if (HasField(node, "class", "BETWEEN")) return {&node["input"], &node["lower"], &node["upper"]};
  std::vector<json*> operands;
  if (HasField(node, "type", "COMPARE_IN") || HasField(node, "type", "COMPARE_NOT_IN") ||
      IsArithmetic(node)) {
    for (json& child : node["children"]) operands.push_back(&child);
  }
  return operands;
}

}  // namespace

size_t GetParameterIndex(const json& parameter) {
  return std::stoul(parameter.at("identifier").get<std::string>()) - 1;
}

std::map<size_t, ParameterSyntax> ListParameterSyntax(const json& syntax_tree) {
  std::map<size_t, ParameterSyntax> parameters;
  for (const json* call : ListNodes(syntax_tree, "class", "FUNCTION")) {
    const json& arguments = call->at("children");
    if (IsRow(*call) || (IsArithmetic(*call) && std::all_of(arguments.begin(), arguments.end(), IsParameter)))
      continue;
    for (const json& argument : arguments) {
      if (IsParameter(argument))
        parameters[GetParameterIndex(argument)].function_names.insert(call->at("function_name"));
    }
  }
  const auto add_cast = [&](const json& operand, const std::string& type_id) {
    if (!IsParameter(operand)) return;
    ParameterSyntax& syntax = parameters[GetParameterIndex(operand)];
    if (syntax.cast_count == 0 || syntax.cast_type == type_id) ++syntax.cast_count;
    if (syntax.cast_type == "UNKNOWN" || syntax.cast_type == "VARCHAR") syntax.cast_type = type_id;
  };
  // TRY_CAST and IS NULL take any text.
  for (const json* cast : ListNodes(syntax_tree, "class", "CAST"))
    add_cast(cast->at("child"), cast->at("try_cast") == true ? "VARCHAR" : cast->at("cast_type").at("id"));
  for (const json* test : ListNodes(syntax_tree, "class", "OPERATOR")) {
    if (IsNullTest(*test)) add_cast(test->at("children").at(0), "VARCHAR");
  }
  return parameters;
}

bool TieParametersToOperands(json& syntax_tree) {
  if (IsNullTest(syntax_tree) && IsParameter(syntax_tree["children"][0])) {
    // The test requires no type, but DuckDB would give up on the parameter's other uses.
    syntax_tree["children"][0] = {{"class", "CONSTANT"},
                                  {"type", "VALUE_CONSTANT"},
                                  {"value", {{"type", {{"id", "NULL"}}}, {"is_null", true}}}};
    return true;
  }
  bool is_changed = false;
  for (json& child : syntax_tree) {
    if (child.is_structured()) is_changed |= TieParametersToOperands(child);
  }
  const std::vector<json*> operands = ListOperands(syntax_tree);
  const bool is_comparison =
      HasField(syntax_tree, "class", "COMPARISON") || HasField(syntax_tree, "class", "OPERATOR");
  for (size_t index = 1; index < operands.size() && (!is_comparison || IsRow(*operands[0])); ++index) {
    is_changed |= TieOperand(*operands[index], *operands[0]);
    is_changed |= TieOperand(*operands[0], *operands[index]);
  }
  return is_changed;
}

bool WidenIntegerCalls(json& syntax_tree) {
  static const std::set<json> kNames = {"date_part", "round", "sign", "trunc"};
  bool is_changed = false;
  for (json& child : syntax_tree) {
    if (child.is_structured()) is_changed |= WidenIntegerCalls(child);
  }
  if (!HasField(syntax_tree, "class", "FUNCTION") || !kNames.contains(syntax_tree.at("function_name")))
    return is_changed;
  static const json kFactor = json::parse(R"({"class": "CONSTANT", "type": "VALUE_CONSTANT", "value": {
      "type": {"id": "DECIMAL", "type_info": {"type": "DECIMAL_TYPE_INFO", "width": 2, "scale": 1}},
      "is_null": false, "value": 10}})");
  syntax_tree = {{"class", "FUNCTION"},
                 {"type", "FUNCTION"},
                 {"function_name", "multiply"},
                 {"alias", syntax_tree.value("alias", "")},
                 {"children", {std::move(syntax_tree), kFactor}}};
  return true;
}

}  // namespace tercet::postgres
