// Finds the header of a CSV file by a table's column names, and reads its rows as text through DuckDB.
// DuckDB's sniffer is not used: one malformed row changes its guess, and its error then names no line.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "local/snapshot/source_file.h"
#include "local/task_database.h"

namespace tercet {

// The arguments of the constructor must outlive the reader. Methods throw DuckDbError for a malformed file.
class CsvReader {
 public:
  // Throws UserError if no line near the start of the file names every column of `table` exactly once.
  CsvReader(TaskDatabase& database, const TableDefinition& table, const SourceFile& file);

  const std::string& GetSeparator() const { return separator_; }
  // The header shows how the exporter writes every row.
  bool IsHeaderQuoted() const { return header_line_.starts_with('"') && header_line_.ends_with('"'); }
  bool IsHeaderPadded() const { return header_line_.find(separator_ + ' ') != std::string::npos; }
  // A FROM item with the columns of the table as text, under their positional names. It also describes
  // each row's fields: `labels` has those that are not number columns, one per line, and the BOOLEAN columns
  // are `is_empty`, `is_header` and `has_only_numbers`.
  std::string FormatTextRows() const;
  // The line on which a row of FormatTextRows starts, as an editor counts it. Both count from 1.
  uint64_t FindLineNumber(uint64_t row_number) const;

 private:
  std::string FormatCommonOptions() const;
  std::string FormatLines() const;
  std::vector<std::string> ReadFirstLines() const;
  std::string FormatRecords(size_t skipped_record_count, std::string_view extra_options = "") const;
  std::string FormatRowFilter() const;
  std::string FormatRowDescription() const;
  void AssumeSchemaOrder();
  void FindHeader();
  void MatchColumns();
  void CountTitleRecords();

  TaskDatabase& database_;
  const TableDefinition& table_;
  const SourceFile& file_;
  std::filesystem::path text_path_;  // of the file, or of its normalized copy
  std::string separator_;
  std::string header_line_;
  std::vector<std::string> field_names_;  // trimmed, in lower case, with underscores for spaces
  // By column of the table, except those that partition values supply: its index in field_names_.
  std::map<size_t, size_t> column_fields_;
  size_t header_line_index_ = 0;
  // Of the title and the header. There are fewer records than lines if a quoted value has a line break.
  size_t skipped_line_count_ = 0;
  size_t skipped_record_count_ = 0;
};

// Whether a row of only separators is skipped. Otherwise it is a row of NULLs.
bool SkipsEmptyRows(const TableDefinition& table, const CsvFormat& format);

}  // namespace tercet
