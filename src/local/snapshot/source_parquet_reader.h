// Maps the columns of a Parquet file to those of a table. Another type is accepted if each value converts
// exactly.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "local/snapshot/source_reader.h"

namespace tercet {

// The arguments of the constructor must outlive the reader. Methods throw DuckDbError for a malformed file.
class ParquetSourceReader {
 public:
  // Throws UserError if neither the file nor its partition values have a column.
  ParquetSourceReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file);

  // Throws UserError naming the row, the column and the first value that its conversion would change.
  void CheckConversions() const;
  // A FROM item with the table's columns in the schema's types, under their positional names.
  std::string FormatRows(std::optional<RowRange> rows = std::nullopt) const;

 private:
  struct SourceColumn {
    std::string sql;
    SqlType type;
  };

  void CheckDecimalPrecisions() const;
  void CheckInt96Columns() const;

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  std::vector<SourceColumn> columns_;  // parallel to the table's
  bool has_row_number_column_ = false;
};

}  // namespace tercet
