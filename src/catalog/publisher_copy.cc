#include "catalog/publisher_copy.h"

#include <algorithm>

namespace tercet {
namespace {

constexpr std::string_view kCopySuffix = " (at its publisher)";

// The distinct counts are public, so every unique key and every column with many values is a declared key.
void DeclareKeys(TableDefinition& table, const PublicTableStatistics& statistics) {
  std::vector<std::vector<size_t>> keys = table.unique_keys;
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (statistics.columns.at(column).distinct_count >= kFewValuesBound) keys.push_back({column});
  }
  for (const std::vector<size_t>& key : keys) {
    if (std::ranges::count(table.keys, key) == 0) table.keys.push_back(key);
  }
}

Manifest BuildManifest(const TableDefinition& table, const PublicTableStatistics& statistics) {
  const auto count_values = [&](size_t column) {
    return statistics.columns.at(column).distinct_count + (statistics.columns.at(column).has_nulls ? 1 : 0);
  };
  Manifest manifest{.row_bound = RoundCountBound(statistics.row_count)};
  for (const std::vector<size_t>& key : table.keys) {
    BigInt count = 1;
    for (const size_t column : key) count *= count_values(column);
    manifest.key_bounds.push_back(RoundCountBound(std::min(count, BigInt(statistics.row_count)).get_ui()));
  }
  for (size_t column = 0; column < table.columns.size(); ++column)
    manifest.columns.push_back(
        {statistics.columns[column].max_length, count_values(column) <= kFewValuesBound});
  return manifest;
}

// The organization that shares the large public tables of `publisher`. An absent one may be down, whereas a
// batch needs the computing parties anyway. A party that owns a table already has a replica.
std::string ChooseSupplier(const Catalog& catalog, const std::string& publisher) {
  const Federation& federation = catalog.federation;
  if (federation.replacement && federation.replacement->replaced_party == publisher)
    return federation.replacement->successor;
  const auto& parties = federation.computing_parties;
  if (!catalog.absent_owners.contains(publisher) || std::ranges::count(parties, publisher) > 0)
    return publisher;
  for (const std::string& party : parties) {
    const auto is_owned = [&](const auto& table) {
      return !table.first.ends_with(kCopySuffix) && std::ranges::count(table.second.owners, party) > 0;
    };
    if (!catalog.absent_owners.contains(party) && std::ranges::any_of(federation.tables, is_owned))
      return party;
  }
  return parties.front();
}

}  // namespace

std::string GetPublisherCopyName(const std::string& table) { return table + std::string(kCopySuffix); }

std::string GetSchemaTableName(const std::string& table) {
  return table.ends_with(kCopySuffix) ? table.substr(0, table.size() - kCopySuffix.size()) : table;
}

Catalog AddPublisherCopies(Catalog catalog) {
  for (const auto& [name, statistics] : catalog.public_statistics) {
    TableDefinition copy = catalog.federation.tables.at(name);
    copy.name = GetPublisherCopyName(name);
    copy.is_public = false;
    copy.publisher = ChooseSupplier(catalog, copy.publisher);
    copy.owners = {copy.publisher};
    copy.allow_row_level_release = true;
    for (ColumnDefinition& column : copy.columns) {
      column.domain_values.reset();
      column.domain_source.reset();
      for (const auto& [organization, definition] : catalog.federation.organizations)
        column.visible_to.insert(organization);
    }
    DeclareKeys(copy, statistics);
    catalog.manifests[copy.name][copy.publisher] = BuildManifest(copy, statistics);
    catalog.federation.tables[copy.name] = copy;
  }
  return catalog;
}

}  // namespace tercet
