#include "server/api/table_layout.h"

#include <fmt/ranges.h>

namespace tercet {

std::string DescribeTableLayout(const TableDefinition& table, bool allows_new_columns) {
  std::string text = fmt::format("{}", table.keys);
  for (const ColumnDefinition& column : table.columns)
    text += fmt::format(" {:?} {:?}", column.name, column.type.name);
  return allows_new_columns ? text : text + ";";
}

}  // namespace tercet
