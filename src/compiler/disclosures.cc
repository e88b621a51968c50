#include "compiler/disclosures.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "plan/canonical_plan.h"
#include "plan/plan_rewriting.h"

namespace tercet {
namespace {

std::vector<std::string> ListInputTables(const Federation& federation, const ScannedColumns& used_columns) {
  std::set<std::string> tables;
  for (const auto& [table, columns] : used_columns) {
    tables.insert(table);
    for (const size_t column : columns) {
      if (const auto& source = federation.tables.at(table).columns[column].domain_source)
        tables.insert(source->table);
    }
  }
  return {tables.begin(), tables.end()};
}

std::vector<std::string> ListDisclosures(const Federation& federation, const Query& query,
                                         const ScannedColumns& used_columns, const std::string& recipient) {
  std::vector<std::string> disclosures;
  for (const auto& [name, columns] : used_columns) {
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

}  // namespace

QueryExposure DescribeExposure(const Federation& federation, const Query& query,
                               const std::string& recipient) {
  const ScannedColumns used_columns =
      ListScannedColumns(PruneColumns(query.root, GetColumnIds(query.root->columns)));
  return {ListInputTables(federation, used_columns),
          ListDisclosures(federation, query, used_columns, recipient)};
}

}  // namespace tercet
