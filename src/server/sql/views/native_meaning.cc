#include "server/sql/views/native_meaning.h"

#include <fmt/format.h>

#include <algorithm>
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

Json ParseQuery(const std::string& sql) {
  static PublicDatabase& database = *new PublicDatabase(Catalog{});  // outlives every thread
  Json statements =
      importer::ParseSerializerOutput(importer::SerializeSyntaxTree(database, sql), sql).at("statements");
  if (statements.size() != 1) throw UserError("submit exactly one SELECT statement per query");
  return std::move(statements.at(0).at("node"));
}

Json ParseExpression(std::span<const SqlToken> tokens) {
  return ParseQuery(fmt::format("SELECT ({}\n)", GetSourceText(tokens))).at("select_list").at(0);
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
void SubstituteArguments(const Definition& macro, const Arguments& arguments, bool is_in_query, Json& node) {
  if (HasMember(node, "class", "COLUMN_REF")) {
    const std::vector<std::string> names = ListColumnNames(node);
    const auto argument = arguments.find(names[0]);
    if (names.size() > 1 || argument == arguments.end()) return;
    if (is_in_query) CheckQualifiedColumns(macro, argument->second);
    const Json alias = node.at("alias");
    node = argument->second;
    node["alias"] = alias;
  } else if (HasMember(node, "class", "LAMBDA")) {
    Arguments visible_arguments = arguments;
    reference::VisitNodes(node.at("lhs"), [&](const Json& parameter) {
      if (HasMember(parameter, "class", "COLUMN_REF")) visible_arguments.erase(ListColumnNames(parameter)[0]);
    });
    SubstituteArguments(macro, visible_arguments, is_in_query, node.at("expr"));
  } else if (node.is_structured()) {
    for (Json& child : node)
      SubstituteArguments(macro, arguments, is_in_query || node.contains("cte_map"), child);
  }
}

class MacroSubstitution {
 public:
  explicit MacroSubstitution(const Definitions& macros) {
    for (const auto& [name, statement] : macros) {
      Macro& macro = macros_[name] = {ParseDefinition(statement)};
      try {
        macro.body = macro.definition.kind == DefinitionKind::kScalarMacro
                         ? ParseExpression(macro.definition.body)
                         : ParseQuery(std::string(GetSourceText(macro.definition.body)));
      } catch (const UserError& error) {
        throw UserError(fmt::format("the body of macro {}: {}", name, error.what()));
      }
    }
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
    SubstituteArguments(macro.definition, arguments, /*is_in_query=*/false, body);
    ExpandCalls(body, depth + 1);
    return body;
  }

  std::map<std::string, Macro> macros_;
};
// NOLINTEND(misc-no-recursion)

Json JudgeRequestedExpansion(const Json& request) {
  Json expanded;
  try {
    expanded = ParseQuery(request.at("expanded_sql"));
  } catch (const UserError&) {
    return ExpansionVerdict::kUnparsable;
  }
  const auto macros = request.at("macros").get<Definitions>();
  Json substituted = ParseQuery(request.at("sql"));
  MacroSubstitution(macros).ExpandCalls(substituted, 0);
  return MakeNormalForm(std::move(substituted)) == MakeNormalForm(std::move(expanded))
             ? ExpansionVerdict::kEqual
             : ExpansionVerdict::kDifferent;
}

}  // namespace

const IsolatedFunction kJudgeExpansion{"judge_expansion", JudgeRequestedExpansion};

ExpansionVerdict JudgeExpansion(const std::string& sql, const Definitions& macros,
                                const std::string& expanded_sql) {
  try {
    return CallIsolatedCached(kJudgeExpansion,
                              {{"sql", sql}, {"macros", macros}, {"expanded_sql", expanded_sql}},
                              kCompilationLimits);
  } catch (const IsolatedCallError& error) {
    throw UserError(DescribeFatalQuery(error));
  }
}

}  // namespace tercet
