#include "compiler/lineage/column_cardinality.h"

#include <algorithm>
#include <set>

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

std::map<SqlRow, uint64_t> CountRowsByValues(const std::vector<SqlRow>& rows,
                                             const std::set<size_t>& columns) {
  std::map<SqlRow, uint64_t> row_counts;
  for (const SqlRow& row : rows) {
    SqlRow combination;
    for (const size_t column : columns) combination.push_back(row[column]);
    ++row_counts[combination];
  }
  return row_counts;
}

bool HasFewValuesOrDates(const Catalog& catalog, const ColumnReference& column,
                         const std::string& ignored_owner, bool admits_repeated_dates) {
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
           (admits_repeated_dates && IsTemporal(definition.type) &&
            manifest.columns.at(column.column).has_repeated_dates);
  };
  const auto manifests = catalog.manifests.find(column.table);
  if (manifests == catalog.manifests.end() || std::ranges::all_of(manifests->second, has_few_values))
    return true;
  const auto domain = catalog.GetDomain(column);
  return domain && domain->size() <= kFewValuesBound;
}

bool HasFewDeclaredValues(const ColumnDefinition& column) {
  return column.domain_values || column.domain_source ||
         (IsExactType(column.type) && IsSmallRange(column.range.value_or(GetTypeRange(column.type))));
}

}  // namespace

bool IsSmallRange(const Range& range) { return range.maximum - range.minimum < kFewValuesBound; }

bool HasFewValues(const Catalog& catalog, const ColumnReference& column, const std::string& ignored_owner) {
  return HasFewValuesOrDates(catalog, column, ignored_owner, /*admits_repeated_dates=*/true);
}

bool HasManyRepeatedDates(const Catalog& catalog, const ColumnReference& column,
                          const std::string& ignored_owner) {
  return HasFewValues(catalog, column, ignored_owner) &&
         !HasFewValuesOrDates(catalog, column, ignored_owner, /*admits_repeated_dates=*/false);
}

bool CanOutgrowFewDates(const Catalog& catalog, const ColumnReference& column,
                        const std::string& ignored_owner) {
  const ColumnDefinition& definition = catalog.federation.tables.at(column.table).columns[column.column];
  const auto manifests = catalog.manifests.find(column.table);
  if (!IsTemporal(definition.type) ||
      IsSmallRange(definition.range.value_or(GetTypeRange(definition.type))) || definition.domain_values ||
      manifests == catalog.manifests.end())
    return false;
  return std::ranges::any_of(manifests->second, [&](const auto& part) {
    return part.first != ignored_owner && !part.second.columns.at(column.column).has_repeated_dates;
  });
}

bool IsNearlyUniqueKey(const Catalog& catalog, const std::string& table, size_t key_index,
                       const std::string& ignored_owner) {
  const auto manifests = catalog.manifests.find(table);
  return manifests != catalog.manifests.end() &&
         std::ranges::any_of(manifests->second, [&](const auto& part) {
           const auto& [owner, manifest] = part;
           const uint64_t key_bound = manifest.key_bounds.at(key_index);
           return owner != ignored_owner && key_bound > kFewValuesBound &&
                  key_bound > manifest.row_bound / 4 * 3;
         });
}

uint64_t BoundTableRows(const Catalog& catalog, const std::string& table) {
  if (catalog.public_rows.contains(table) || catalog.public_statistics.contains(table))
    return catalog.CountPublicRows(table);
  uint64_t row_count = 0;
  if (const auto manifests = catalog.manifests.find(table); manifests != catalog.manifests.end()) {
    for (const auto& [owner, manifest] : manifests->second) row_count += manifest.row_bound;
  }
  return row_count;
}

uint64_t BoundCombinations(const Catalog& catalog, const std::string& table,
                           const std::set<size_t>& columns) {
  const auto rows = catalog.public_rows.find(table);
  if (rows != catalog.public_rows.end()) return CountRowsByValues(rows->second, columns).size();
  const auto manifests = catalog.manifests.find(table);
  if (manifests == catalog.manifests.end() || catalog.public_statistics.contains(table)) {
    const uint64_t row_count = BoundTableRows(catalog, table);
    return columns.size() == 1 ? CountPublicValues(catalog, {table, *columns.begin()}).value_or(row_count)
                               : row_count;
  }
  const std::vector<std::vector<size_t>>& keys = catalog.federation.tables.at(table).keys;
  uint64_t total = 0;
  for (const auto& [owner, manifest] : manifests->second) {
    uint64_t bound = manifest.row_bound;
    if (columns.size() == 1 && manifest.columns.at(*columns.begin()).has_few_values)
      bound = std::min(bound, kFewValuesBound);
    for (size_t index = 0; index < keys.size(); ++index) {
      if (std::ranges::includes(std::set(keys[index].begin(), keys[index].end()), columns))
        bound = std::min(bound, manifest.key_bounds.at(index));
    }
    // As in HasFewValues, few values at each owner count as few values.
    total = std::max(total, bound) <= kFewValuesBound ? std::max(total, bound) : total + bound;
  }
  return total;
}

uint64_t BoundMatches(const Catalog& catalog, const std::string& table, const std::set<size_t>& columns) {
  if (const auto rows = catalog.public_rows.find(table); rows != catalog.public_rows.end()) {
    uint64_t max_count = 1;
    for (const auto& [values, row_count] : CountRowsByValues(rows->second, columns))
      max_count = std::max(max_count, row_count);
    return max_count;
  }
  uint64_t bound = UINT64_MAX;
  const uint64_t row_count = BoundTableRows(catalog, table);
  for (const size_t column : columns) {
    if (const std::optional<uint64_t> value_count = CountPublicValues(catalog, {table, column}))
      bound = std::min(bound, row_count - std::min(row_count, *value_count) + 1);
  }
  return bound;
}

bool IsSmallKey(const Catalog& catalog, const ColumnReference& column) {
  const TableDefinition& table = catalog.federation.tables.at(column.table);
  const ColumnDefinition& definition = table.columns[column.column];
  return IsIdentifierColumn(catalog.federation, column) &&
         std::ranges::count(table.keys, std::vector{column.column}) > 0 &&
         !HasFewDeclaredValues(definition) &&
         BoundTableRows(catalog, column.table) <= kFewValuesBound * kFewValuesBound;
}

bool IsCoarsePublicColumn(const Catalog& catalog, const ColumnReference& column) {
  constexpr uint64_t kMinRowsPerValue = 4;
  const std::optional<uint64_t> value_count = CountPublicValues(catalog, column);
  return value_count && *value_count * kMinRowsPerValue <= catalog.CountPublicRows(column.table);
}

bool IsOwnerColumn(const TableDefinition& table, size_t column) {
  return table.owner_column && table.owner_column->column == column;
}

bool IsInAnyKey(const std::vector<std::vector<size_t>>& keys, size_t column) {
  return std::ranges::any_of(
      keys, [&](const std::vector<size_t>& key) { return std::ranges::count(key, column) > 0; });
}

bool IsIdentifierColumn(const Federation& federation, const ColumnReference& column) {
  const TableDefinition& table = federation.tables.at(column.table);
  return !table.is_public && !IsTemporal(table.columns[column.column].type) &&
         !IsOwnerColumn(table, column.column) &&
         (IsInAnyKey(table.keys, column.column) || IsInAnyKey(table.unique_keys, column.column));
}

}  // namespace tercet
