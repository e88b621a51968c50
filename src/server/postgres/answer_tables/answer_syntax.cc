#include "server/postgres/answer_tables/answer_syntax.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "common/ascii.h"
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
