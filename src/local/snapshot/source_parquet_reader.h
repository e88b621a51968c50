// Maps the columns of a Parquet file to those of a table. Another type is accepted if each value converts
// exactly.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "local/snapshot/source_reader.h"

namespace tercet {

// The arguments of the constructor must outlive the reader. Methods throw DuckDbError for a malformed file.
class ParquetSourceReader {
 public:
  // Throws UserError if neither the file nor its partition values have a column, or if the file has it twice.
  ParquetSourceReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file);

  // Throws UserError if the counts in the file's footer disagree.
  uint64_t CountRows() const;
  // A query with a small result, which decodes every value of the table's columns.
  std::string FormatDecodingQuery() const;
  // Throws UserError naming the row, the column and the first value that its conversion would change.
  void CheckConversions() const;
  // A FROM item with the table's columns in the schema's types, under their positional names.
  std::string FormatRows(std::optional<RowRange> rows = std::nullopt) const;

 private:
  struct SourceColumn {
    std::string name;
    std::string sql;
    SqlType type;                          // as DuckDB reads it
    size_t element = 0;                    // its index in the file's schema; zero for a partition value
    int precision = 0;                     // of its widest DECIMAL that is stored as bytes
    bool is_int96 = false;                 // it, or one of its leaves
    std::set<size_t> nanosecond_elements;  // the leaves that DuckDB reads in microseconds
  };

  // A column that is not nested, or a scalar part of one that is.
  struct Leaf {
    std::string query;  // selects `value` and its row number `position` from `column_values`
    SqlType type;
  };

  std::vector<SourceColumn> ListFileColumns() const;
  // Those of the part of `column` that `query` selects in the manner of Leaf::query.
  std::vector<Leaf> ListLeaves(const std::filesystem::path& path, const SourceColumn& column,
                               const std::string& query = "FROM column_values") const;
  // The number of the first row of `path` whose value in `column` is not NULL and satisfies the SQL
  // `condition`, or zero.
  uint64_t FindRow(const std::filesystem::path& path, const SourceColumn& column,
                   const std::string& condition) const;
  uint64_t FindInt96WithNanoseconds(const std::filesystem::path& copy_path, const SourceColumn& column) const;
  // Does nothing if `row_number` is zero.
  void RefuseRow(uint64_t row_number, const SourceColumn& column, std::string_view cause) const;
  bool HasMetadata(std::string_view function, std::string_view condition) const;
  void CheckDecimalPrecisions() const;
  void CheckTexts() const;
  void CheckTimeUnits() const;
  void CheckTimeRanges() const;
  void CheckNanoseconds() const;

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  std::vector<SourceColumn> columns_;  // parallel to the table's
  bool has_row_number_column_ = false;
};

}  // namespace tercet
