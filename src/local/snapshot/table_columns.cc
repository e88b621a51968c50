#include "local/snapshot/table_columns.h"

#include <algorithm>
#include <numeric>

namespace tercet {

std::vector<NamedColumn> GetSegmentColumns(const TableDefinition& table) {
  std::vector<NamedColumn> columns;
  columns.reserve(table.columns.size());
  for (const ColumnDefinition& column : table.columns) columns.push_back({column.name, column.type});
  return columns;
}

std::string GetPositionalName(size_t column) { return "column_" + std::to_string(column); }

std::vector<std::string> GetPositionalNames(const std::vector<size_t>& columns) {
  std::vector<std::string> names(columns.size());
  std::ranges::transform(columns, names.begin(), GetPositionalName);
  return names;
}

std::vector<NamedColumn> GetPositionalColumns(const TableDefinition& table,
                                              const std::vector<size_t>& columns) {
  std::vector<NamedColumn> named_columns;
  named_columns.reserve(columns.size());
  for (const size_t column : columns) {
    named_columns.push_back({GetPositionalName(column), table.columns[column].type});
  }
  return named_columns;
}

std::vector<size_t> GetAllColumnIndexes(const TableDefinition& table) {
  std::vector<size_t> indexes(table.columns.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

}  // namespace tercet
