#include "server/sql/views/native_meaning.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <set>

#include "common/ascii.h"
#include "common/reference/syntax_tree.h"
#include "compiler/import/statement_check.h"
#include "server/plans/query_screen.h"
#include "server/sql/views/normal_form.h"

namespace tercet {
namespace {

using reference::HasMember;
using reference::Json;
using Arguments = std::map<std::string, Json>;  // by parameter

constexpr size_t kMaxDepth = 128;  // above that of any expansion
constexpr std::string_view kExpressionPrefix = "SELECT (";

Json ParseQuery(const std::string& sql) {
  static PublicDatabase& database = *new PublicDatabase(Catalog{});  // outlives every thread
  Json statements =
      importer::ParseSerializerOutput(importer::SerializeSyntaxTree(database, sql), sql).at("statements");
  if (statements.size() != 1) throw UserError("submit exactly one SELECT statement per query");
  return std::move(statements.at(0).at("node"));
}

Json ParseExpression(std::span<const SqlToken> tokens) {
  return ParseQuery(fmt::format("{}{}\n)", kExpressionPrefix, GetSourceText(tokens))).at("select_list").at(0);
}

std::vector<std::string> ListColumnNames(const Json& column) {
  auto names = column.at("column_names").get<std::vector<std::string>>();
  for (std::string& name : names) name = ConvertToLowerCase(name);
  return names;
}

// Inside a query of `macro`, a column of `argument` could resolve to a table of that query.
void CheckQualifiedColumns(const Definition& macro, const Json& argument) {
  static const std::set<std::string> kValueKeywords = {"current_date", "current_timestamp"};
  reference::ContainsNode(argument, [&](const Json& node) {
    if (!HasMember(node, "class", "COLUMN_REF")) return false;
    const std::vector<std::string> names = ListColumnNames(node);
    if (names.size() == 1 && !kValueKeywords.contains(names[0])) {
      throw UserError(
          fmt::format("macro {} uses an argument inside a query; qualify its column {} with a table alias",
                      macro.name, names[0]));
    }
    if (names.size() > 1 && std::ranges::count(macro.body, names[0], GetIdentifier) > 0) {
      throw UserError(
          fmt::format("macro {} and its argument both use the name {}; choose another table alias",
                      macro.name, names[0]));
    }
    return false;
  });
}

// NOLINTBEGIN(misc-no-recursion): the parser and kMaxDepth bound the depth
// Calls `visit` with each reference to one of `parameters` in `node`, and whether it lies inside a query.
void VisitParameters(Json& node, const std::set<std::string>& parameters, bool is_in_query,
                     const std::function<void(Json&, bool)>& visit) {
  if (HasMember(node, "class", "COLUMN_REF")) {
    const std::vector<std::string> names = ListColumnNames(node);
    if (names.size() == 1 && parameters.contains(names[0])) visit(node, is_in_query);
  } else if (HasMember(node, "class", "LAMBDA")) {
    std::set<std::string> visible_parameters = parameters;
    reference::VisitNodes(node.at("lhs"), [&](const Json& parameter) {
      if (HasMember(parameter, "class", "COLUMN_REF"))
        visible_parameters.erase(ListColumnNames(parameter)[0]);
    });
    VisitParameters(node.at("expr"), visible_parameters, is_in_query, visit);
  } else if (node.is_structured()) {
    for (Json& child : node)
      VisitParameters(child, parameters, is_in_query || node.contains("cte_map"), visit);
  }
}

class MacroSubstitution {
 public:
  explicit MacroSubstitution(const Definitions& macros) {
    for (const auto& [name, statement] : macros) {
      Macro& macro = macros_[name] = {ParseDefinition(statement)};
      for (const MacroParameter& parameter : macro.definition.parameters)
        macro.parameters.insert(parameter.name);
      try {
        macro.body = macro.definition.kind == DefinitionKind::kScalarMacro
                         ? ParseExpression(macro.definition.body)
                         : ParseQuery(std::string(GetSourceText(macro.definition.body)));
      } catch (const UserError& error) {
        throw UserError(fmt::format("the body of macro {}: {}", name, error.what()));
      }
    }
  }

  ParameterOffsets ListParameterOffsets() {
    ParameterOffsets offsets_by_macro;
    for (auto& [name, macro] : macros_) {
      const size_t body_offset =
          macro.definition.kind == DefinitionKind::kScalarMacro ? kExpressionPrefix.size() : 0;
      std::set<size_t>& offsets = offsets_by_macro[name];
      VisitParameters(macro.body, macro.parameters, /*is_in_query=*/false, [&](const Json& column, bool) {
        offsets.insert(column.at("query_location").get<size_t>() - body_offset);
      });
    }
    return offsets_by_macro;
  }

  void ExpandCalls(Json& node, size_t depth) const {
    if (!node.is_structured()) return;
    if (HasMember(node, "type", "TABLE_FUNCTION")) {
      Json& call = node.at("function");
      if (call.contains("children")) ExpandCalls(call.at("children"), depth);
      if (const Macro* macro = FindMacro(call, DefinitionKind::kTableMacro)) {
        node = {{"type", "SUBQUERY"},
                {"alias", node.at("alias")},
                {"sample", node.at("sample")},
                {"column_name_alias", node.at("column_name_alias")},
                {"subquery", {{"node", InstantiateBody(*macro, call, depth)}}}};
      }
      return;
    }
    for (Json& child : node) ExpandCalls(child, depth);
    if (const Macro* macro = FindMacro(node, DefinitionKind::kScalarMacro))
      node = WrapExpression(InstantiateBody(*macro, node, depth), node.at("alias"));
  }

 private:
  struct Macro {
    Definition definition;
    std::set<std::string> parameters;
    Json body;
  };

  const Macro* FindMacro(const Json& call, DefinitionKind kind) const {
    if (!HasMember(call, "class", "FUNCTION") || !HasMember(call, "schema", "")) return nullptr;
    const auto macro = macros_.find(ConvertToLowerCase(call.at("function_name")));
    return macro != macros_.end() && macro->second.definition.kind == kind ? &macro->second : nullptr;
  }

  Json InstantiateBody(const Macro& macro, const Json& call, size_t depth) const {
    if (depth > kMaxDepth) throw UserError(fmt::format("macro {} calls itself", macro.definition.name));
    const std::vector<MacroParameter>& parameters = macro.definition.parameters;
    Arguments arguments;
    for (const Json& argument : call.at("children")) {
      std::string name = ConvertToLowerCase(argument.at("alias"));
      if (name.empty() && arguments.size() < parameters.size()) name = parameters[arguments.size()].name;
      arguments.emplace(name, argument);
    }
    for (const auto& [name, default_value] : parameters) {
      if (!default_value.empty() && !arguments.contains(name))
        arguments[name] = ParseExpression(default_value);
    }
    Json body = macro.body;
    VisitParameters(body, macro.parameters, /*is_in_query=*/false, [&](Json& column, bool is_in_query) {
      const auto argument = arguments.find(ListColumnNames(column)[0]);
      if (argument == arguments.end()) return;
      if (is_in_query) CheckQualifiedColumns(macro.definition, argument->second);
      const Json alias = column.at("alias");
      column = argument->second;
      column["alias"] = alias;
    });
    ExpandCalls(body, depth + 1);
    return body;
  }

  std::map<std::string, Macro> macros_;
};
// NOLINTEND(misc-no-recursion)

Json JudgeRequestedExpansion(const Json& request) {
  const auto macros = request.at("macros").get<Definitions>();
  std::optional<MacroSubstitution> substitution;
  const auto make_result = [&](ExpansionVerdict verdict) {
    return Json{
        {"verdict", verdict},
        {"parameter_offsets", substitution ? substitution->ListParameterOffsets() : ParameterOffsets()}};
  };
  std::exception_ptr body_error;
  try {
    substitution.emplace(macros);
  } catch (const UserError&) {
    body_error = std::current_exception();
  }
  Json expanded;
  try {
    expanded = ParseQuery(request.at("expanded_sql"));
  } catch (const UserError&) {
    return make_result(ExpansionVerdict::kUnparsable);
  }
  Json substituted = ParseQuery(request.at("sql"));
  if (!substitution) std::rethrow_exception(body_error);
  substitution->ExpandCalls(substituted, 0);
  return make_result(MakeNormalForm(std::move(substituted)) == MakeNormalForm(std::move(expanded))
                         ? ExpansionVerdict::kEqual
                         : ExpansionVerdict::kDifferent);
}

}  // namespace

const IsolatedFunction kJudgeExpansion{"judge_expansion", JudgeRequestedExpansion};

ExpansionJudgment JudgeExpansion(const std::string& sql, const Definitions& macros,
                                 const std::string& expanded_sql) {
  try {
    const Json result = CallIsolatedCached(kJudgeExpansion,
                                           {{"sql", sql}, {"macros", macros}, {"expanded_sql", expanded_sql}},
                                           kCompilationLimits);
    return {result.at("verdict").get<ExpansionVerdict>(),
            result.at("parameter_offsets").get<ParameterOffsets>()};
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

}  // namespace tercet
