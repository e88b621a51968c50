#include "compiler/disclosures.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

// By table, the columns that can affect the answer.
std::map<std::string, std::set<size_t>> ListUsedColumns(const Query& query) {
  std::map<std::string, std::set<size_t>> columns;
  for (const PlanPtr& node : ListNodes(PruneColumns(query.root, GetColumnIds(query.root->columns)))) {
    if (const auto* scan = node->GetIf<Scan>()) {
      columns[scan->table].insert(scan->column_indexes.begin(), scan->column_indexes.end());
    }
  }
  return columns;
}

}  // namespace

std::vector<std::string> ListInputTables(const Federation& federation, const Query& query) {
  std::set<std::string> tables;
  for (const auto& [table, columns] : ListUsedColumns(query)) {
    tables.insert(table);
    for (const size_t column : columns) {
      if (const auto& source = federation.tables.at(table).columns[column].domain_source)
        tables.insert(source->table);
    }
  }
  return {tables.begin(), tables.end()};
}

std::vector<std::string> ListDisclosures(const Federation& federation, const Query& query,
                                         const std::string& recipient) {
  std::vector<std::string> disclosures;
  for (const auto& [name, columns] : ListUsedColumns(query)) {
    const TableDefinition& table = federation.tables.at(name);
    std::map<std::string, std::vector<std::string>> columns_by_viewer;
    for (const size_t column : columns) {
      for (const std::string& viewer : table.columns[column].visible_to) {
        columns_by_viewer[viewer].push_back(name + "." + table.columns[column].name);
      }
    }
    for (const auto& [viewer, visible_columns] : columns_by_viewer) {
      std::vector<std::string> owners = table.owners;
      std::erase(owners, viewer);
      if (owners.empty()) continue;
      disclosures.push_back(
          fmt::format("{} learns all distinct values of {} at each of {}, and which owner has which, "
                      "whenever a plan uses {} as a key.",
                      viewer, fmt::join(visible_columns, ", "), fmt::join(owners, ", "),
                      visible_columns.size() == 1 ? "it" : "them, alone or in combination,"));
    }
  }
  disclosures.push_back(fmt::format("{} learns the answer ({}), or the class of an error instead.", recipient,
                                    fmt::join(query.column_names, ", ")));
  disclosures.push_back(fmt::format(
      "The computing parties ({}) otherwise see only shares, in sizes that follow from the manifests.",
      fmt::join(federation.computing_parties, ", ")));
  return disclosures;
}

}  // namespace tercet
