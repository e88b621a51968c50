#include "compiler/lineage/column_cardinality.h"

#include <algorithm>
#include <set>

#include "plan/domain_check.h"

namespace tercet {
namespace {

// std::nullopt if the table has no snapshot, or is private.
std::optional<uint64_t> CountPublicValues(const Catalog& catalog, const ColumnReference& column) {
  if (const auto statistics = catalog.public_statistics.find(column.table);
      statistics != catalog.public_statistics.end())
    return statistics->second.columns.at(column.column).distinct_count;
  const auto rows = catalog.public_rows.find(column.table);
  if (rows == catalog.public_rows.end()) return std::nullopt;
  std::set<SqlValue> values;
  for (const SqlRow& row : rows->second) values.insert(row[column.column]);
  return values.size();
}

bool IsSmallRange(const Range& range) { return range.maximum - range.minimum < kFewValuesBound; }

}  // namespace

bool HasFewValues(const Catalog& catalog, const ColumnReference& column, const std::string& ignored_owner) {
  const TableDefinition& table = catalog.federation.tables.at(column.table);
  const ColumnDefinition& definition = table.columns[column.column];
  if (IsOwnerColumn(table, column.column)) return true;
  if (IsExactType(definition.type) && IsSmallRange(definition.range.value_or(GetTypeRange(definition.type))))
    return true;
  if (table.is_public) return CountPublicValues(catalog, column).value_or(UINT64_MAX) <= kFewValuesBound;
  const auto has_few_values = [&](const auto& part) {
    const auto& [owner, manifest] = part;
    return (owner == ignored_owner && table.owners.size() > 1) || manifest.row_bound <= kFewValuesBound ||
           manifest.columns.at(column.column).has_few_values ||
           (IsTemporal(definition.type) && manifest.columns.at(column.column).has_repeated_dates);
  };
  const auto manifests = catalog.manifests.find(column.table);
  if (manifests == catalog.manifests.end() || std::ranges::all_of(manifests->second, has_few_values))
    return true;
  const auto domain = catalog.GetDomain(column);
  return domain && domain->size() <= kFewValuesBound;
}

bool IsOwnerColumn(const TableDefinition& table, size_t column) {
  return table.owner_column && table.owner_column->column == column;
}

bool IsInAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column) {
  return std::ranges::any_of(
      keys, [&](const std::vector<size_t>& key) { return std::ranges::count(key, column) > 0; });
}

bool LeadsAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column) {
  return std::ranges::any_of(keys, [&](const std::vector<size_t>& key) { return key.at(0) == column; });
}

bool IsIdentifierColumn(const Federation& federation, const ColumnReference& column) {
  const TableDefinition& table = federation.tables.at(column.table);
  return !table.is_public && !IsTemporal(table.columns[column.column].type) &&
         !IsOwnerColumn(table, column.column) &&
         (IsInAnyKey(table.keys, column.column) || IsInAnyKey(table.unique_keys, column.column));
}

bool IsLeadingIdentifier(const Federation& federation, const ColumnReference& column) {
  const TableDefinition& table = federation.tables.at(column.table);
  return IsIdentifierColumn(federation, column) &&
         (LeadsAnyKey(table.keys, column.column) || LeadsAnyKey(table.unique_keys, column.column));
}

bool CanNameEntity(const Catalog& catalog, const ColumnReference& column) {
  const TableDefinition& table = catalog.federation.tables.at(column.table);
  const SqlType& type = table.columns[column.column].type;
  if (IsTemporal(type) || type == kBooleanType || IsOwnerColumn(table, column.column)) return false;
  const auto domain = catalog.GetDomain(column);
  return !domain || domain->size() > kFewValuesBound;
}

bool MayBeCategory(const Catalog& catalog, const ColumnReference& column, const std::string& recipient) {
  return HasIgnoredDomain(catalog, column) && HasFewValues(catalog, column, recipient);
}

std::set<size_t> ListEntityColumns(const Catalog& catalog, const TableDefinition& table,
                                   const std::vector<std::vector<size_t>>& keys,
                                   const std::string& recipient) {
  std::set<size_t> columns;
  for (const std::vector<size_t>& key : keys) {
    bool is_first = true;
    for (const size_t column : key) {
      if (!CanNameEntity(catalog, {table.name, column})) continue;
      if (is_first || !HasFewValues(catalog, {table.name, column})) columns.insert(column);
      is_first = is_first && MayBeCategory(catalog, {table.name, column}, recipient);
    }
  }
  return columns;
}

}  // namespace tercet
