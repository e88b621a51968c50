#include "catalog/published_values.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace tercet {

bool IsVisibleToAll(const Federation& federation, const ColumnDefinition& column, const std::string& owner) {
  const auto may_see = [&](const std::string& name) {
    return name == owner || column.visible_to.contains(name);
  };
  return !column.visible_to.empty() &&
         std::ranges::all_of(std::views::keys(federation.organizations), may_see);
}

std::vector<std::string> ListPublishingOwners(const Federation& federation, const TableDefinition& table,
                                              const ColumnDefinition& column) {
  std::vector<std::string> owners = table.owners;
  std::erase_if(owners, [&](const std::string& owner) { return !IsVisibleToAll(federation, column, owner); });
  return owners;
}

ValuesByOwner FindPublishedValues(const Catalog& catalog, const ColumnReference& column) {
  const auto manifests = catalog.manifests.find(column.table);
  if (manifests == catalog.manifests.end()) return {};
  ValuesByOwner values;
  for (const std::string& owner : catalog.federation.tables.at(column.table).owners) {
    const auto manifest = manifests->second.find(owner);
    if (manifest == manifests->second.end() || column.column >= manifest->second.columns.size()) return {};
    const ColumnBounds& bounds = manifest->second.columns[column.column];
    if (!bounds.values) return {};
    values[owner] = *bounds.values;
  }
  return values;
}

std::map<std::string, SqlValue> FindPublishedOwnerValues(const Catalog& catalog,
                                                         const ColumnReference& column) {
  std::map<std::string, SqlValue> owner_values;
  std::set<SqlValue> distinct_values;
  for (const auto& [owner, values] : FindPublishedValues(catalog, column)) {
    if (values.size() != 1 || IsNull(values.front()) || !distinct_values.insert(values.front()).second)
      return {};
    owner_values[owner] = values.front();
  }
  return owner_values;
}

}  // namespace tercet
