#include "catalog/outdated_public_table.h"

#include <algorithm>

namespace tercet {
namespace {

bool FitsType(const SqlValue& value, const SqlType& type) {
  if (const auto* integer = std::get_if<BigInt>(&value))
    return IsExactType(type) && GetTypeRange(type).minimum <= *integer &&
           *integer <= GetTypeRange(type).maximum;
  return IsNull(value) ||
         type.kind == (std::holds_alternative<double>(value) ? TypeKind::kDouble : TypeKind::kVarchar);
}

bool HasColumn(const std::vector<std::string>& column_names, const TableDefinition& table, size_t index) {
  return index < column_names.size() && column_names[index] == table.columns[index].name;
}

}  // namespace

std::vector<SqlRow> AdaptPublicRows(std::vector<SqlRow> rows, const std::vector<std::string>& column_names,
                                    const TableDefinition& table) {
  for (SqlRow& row : rows) row.resize(table.columns.size());
  for (size_t index = 0; index < table.columns.size(); ++index) {
    const auto fits_type = [&](const SqlRow& row) { return FitsType(row[index], table.columns[index].type); };
    if (HasColumn(column_names, table, index) && std::ranges::all_of(rows, fits_type)) continue;
    for (SqlRow& row : rows) row[index] = {};
  }
  return rows;
}

PublicTableStatistics AdaptPublicStatistics(PublicTableStatistics statistics,
                                            const std::vector<std::string>& column_names,
                                            const TableDefinition& table) {
  statistics.columns.resize(table.columns.size());
  for (size_t index = 0; index < table.columns.size(); ++index) {
    PublicColumnStatistics& column = statistics.columns[index];
    std::vector<SqlValue> values = column.values.value_or(std::vector<SqlValue>());
    values.insert(values.end(), {column.minimum, column.maximum});
    if (column.max_length > 0) values.emplace_back(std::string());
    const auto fits_type = [&](const SqlValue& value) { return FitsType(value, table.columns[index].type); };
    if (!HasColumn(column_names, table, index) || !std::ranges::all_of(values, fits_type))
      column = {.has_nulls = true};
  }
  return statistics;
}

}  // namespace tercet
