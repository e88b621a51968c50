#include "server/postgres/answer_tables/answer_syntax.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/ascii.h"
#include "plan/function.h"
#include "server/postgres/answer_tables/answer_table.h"
#include "server/postgres/error.h"
#include "server/postgres/parameter_syntax.h"

namespace tercet::postgres {
namespace {

using nlohmann::json;

std::string GetLowerCaseName(const json& node, const char* key) {
  return ConvertToLowerCase(node.value(key, ""));
}

bool IsAnswerTable(const json& table) {
  return table.at("type") == "BASE_TABLE" && table.value("catalog_name", "").empty() &&
         GetLowerCaseName(table, "schema_name") == kAnswerSchema;
}

// The tables of the FROM clause `from` to which a filter above it can be pushed down.
std::vector<const json*> ListFilteredTables(const json& from) {
  std::vector<const json*> tables;
  for (std::vector<const json*> pending = {&from}; !pending.empty();) {
    const json& node = *pending.back();
    pending.pop_back();
    if (!node.value("sample", json()).is_null() || !node.value("column_name_alias", json()).empty()) continue;
    if (IsAnswerTable(node)) tables.push_back(&node);
    if (node.at("type") != "JOIN" || (node.at("ref_type") != "REGULAR" && node.at("ref_type") != "CROSS"))
      continue;
    const json& join_type = node.at("join_type");
    if (join_type == "INNER" || join_type == "LEFT") pending.push_back(&node.at("left"));
    if (join_type == "INNER") pending.push_back(&node.at("right"));
  }
  return tables;
}

std::vector<json> ListDateFilters(const json& select, const json& table) {
  const json condition = select.value("where_clause", json());
  if (condition.is_null() || !select.value("sample", json()).is_null()) return {};
  const std::string alias =
      GetLowerCaseName(table, table.value("alias", "").empty() ? "table_name" : "alias");
  const auto is_business_date = [&](const json* column) {
    auto names = column->at("column_names").get<std::vector<std::string>>();
    for (std::string& name : names) name = ConvertToLowerCase(name);
    if (names.size() == 3 && names[0] == kAnswerSchema && table.value("alias", "").empty())
      names.erase(names.begin());
    // In a join, an unqualified name may be another table's column of a USING clause.
    return names.back() == kBusinessDateColumn &&
           (names.size() == 1 ? &table == &select.at("from_table") : names.size() == 2 && names[0] == alias);
  };
  std::vector<json> filters;
  for (const json& conjunct :
       condition.at("type") == "CONJUNCTION_AND" ? condition.at("children") : json::array({condition})) {
    const auto has_class = [&](const char* name) { return !ListNodes(conjunct, "class", name).empty(); };
    if (std::ranges::any_of(std::array{"SUBQUERY", "STAR", "POSITIONAL_REFERENCE", "LAMBDA"}, has_class) ||
        !std::ranges::all_of(ListNodes(conjunct, "class", "COLUMN_REF"), is_business_date))
      continue;
    filters.push_back(json::parse(conjunct.dump(), [](int, json::parse_event_t event, json& node) {
      if (event == json::parse_event_t::object_end && node.contains("column_names"))
        node["column_names"] = json::array({kBusinessDateColumn});
      return true;
    }));
  }
  return filters;
}

bool IsAllowedCall(const json& call) {
  // Besides the functions of reports: DuckDB's macros over them, and the statement's time.
  static const std::set<std::string> kOtherNames = {"array_to_string", "date_add",    "generate_subscripts",
                                                    "geomean",         "now",         "nullif",
                                                    "round_even",      "split_part",  "today",
                                                    "unnest",          "weighted_avg"};
  using enum FunctionKind;
  const std::string name = GetLowerCaseName(call, "function_name");
  const std::string qualifier = call.value("catalog", "") + call.value("schema", "");
  return (qualifier.empty() || qualifier == "main") &&
         (kOtherNames.contains(name) ||
          std::ranges::any_of(std::array{kScalar, kAggregate, kWindow},
                              [&](FunctionKind kind) { return FindFunction(kind, name).has_value(); }));
}

[[noreturn]] void FailUnsupported(const std::string& construct) {
  throw PostgresError(sqlstate::kFeatureNotSupported,
                      fmt::format("{} is not supported in a query on answer tables", construct));
}

}  // namespace

std::vector<AnswerScan> ListAnswerScans(const json& syntax_tree) {
  std::map<const json*, std::vector<json>> filters_by_table;
  for (const json* select : ListNodes(syntax_tree, "type", "SELECT_NODE")) {
    for (const json* table : ListFilteredTables(select->at("from_table")))
      filters_by_table[table] = ListDateFilters(*select, *table);
  }
  std::vector<AnswerScan> scans;
  for (const json* table : ListNodes(syntax_tree, "type", "BASE_TABLE")) {
    if (IsAnswerTable(*table)) scans.push_back({table->at("table_name"), filters_by_table[table]});
  }
  return scans;
}

void CheckAnswerStatement(const json& syntax_tree, const std::set<std::string>& hidden_tables) {
  if (!ListNodes(syntax_tree, "type", "SHOW_REF").empty()) FailUnsupported("SHOW, DESCRIBE or SUMMARIZE");
  // The call of a table function is a node of class FUNCTION too.
  for (const char* node_class : {"FUNCTION", "WINDOW"}) {
    for (const json* call : ListNodes(syntax_tree, "class", node_class)) {
      if (!IsAllowedCall(*call)) FailUnsupported("function " + GetLowerCaseName(*call, "function_name"));
    }
  }
  std::set<std::string> common_tables;
  for (const char* type : {"SELECT_NODE", "SET_OPERATION_NODE", "RECURSIVE_CTE_NODE"}) {
    for (const json* query : ListNodes(syntax_tree, "type", type)) {
      for (const json& entry : query->at("cte_map").at("map"))
        common_tables.insert(GetLowerCaseName(entry, "key"));
    }
  }
  for (const json* table : ListNodes(syntax_tree, "type", "BASE_TABLE")) {
    const std::string name = GetLowerCaseName(*table, "table_name");
    // Outside the scope of its CTE, DuckDB would resolve a name in its catalog, and one with a dot as a file.
    const bool is_common_table = table->value("schema_name", "").empty() && common_tables.contains(name) &&
                                 !hidden_tables.contains(name) && name.find('.') == std::string::npos;
    if (IsAnswerTable(*table) || is_common_table) continue;
    throw PostgresError(
        sqlstate::kUndefinedTable,
        fmt::format("a query on answer tables can read only tables that it names as answers.NAME, not {}",
                    name));
  }
}

}  // namespace tercet::postgres
