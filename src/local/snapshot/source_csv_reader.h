// Reads the rows of a CSV file as text. The file is decompressed and parsed once, into a temporary Parquet
// file, which is all that DuckDB reads.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "local/snapshot/source_csv_layout.h"
#include "local/snapshot/source_file.h"
#include "local/task_database.h"

namespace tercet {

// The arguments of the constructor must outlive the reader. Its SQL is valid as long as `database` is.
class CsvReader {
 public:
  // Throws UserError naming the line if the file is malformed, and the errors of FindCsvLayout.
  CsvReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file);

  const CsvLayout& GetLayout() const { return layout_; }
  // Includes a total row.
  uint64_t GetRowCount() const { return row_count_; }
  // As in SourceFile.
  const std::vector<std::string>& GetWarnings() const { return warnings_; }
  // As in CsvParser.
  uint64_t GetAmbiguousBackslashLine() const { return ambiguous_backslash_line_; }
  // A FROM item with the columns of the table as text, under their positional names. Its column `labels` has
  // each row's fields that are not numbers, one per line, or is NULL if there are none.
  std::string FormatTextRows() const;
  // The line on which a row of FormatTextRows starts, as an editor counts it. Both count from 1.
  uint64_t FindLineNumber(uint64_t row_number) const;

 private:
  void WriteRows();
  std::string FormatReaderCall() const;

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  const std::filesystem::path rows_path_;
  CsvLayout layout_;
  std::vector<std::string> warnings_;
  uint64_t row_count_ = 0;
  uint64_t ambiguous_backslash_line_ = 0;
};

}  // namespace tercet
