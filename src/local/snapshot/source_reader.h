// Reads a source file through DuckDB's readers, and maps its columns to those of a table.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "local/snapshot/source_file.h"
#include "local/task_database.h"

namespace tercet {

// By its extension, which may be followed by that of a compression format. Every other file is Parquet.
bool IsCsvFile(const std::filesystem::path& path);

struct RowRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

// A FROM item with the columns of `table` in the schema's types, under their positional names. `rows` applies
// to Parquet files only. Throws UserError if a column is missing, or if a value of a CSV file is invalid.
std::string FormatSourceRows(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                             std::optional<RowRange> rows = std::nullopt);

// For an error message: "row 7" of a Parquet file, or the "line 9" of a CSV file on which that row starts.
std::string DescribeRow(TaskDatabase& database, const TableDefinition& table, const SourceFile& file,
                        uint64_t row_number);

// Calls `read_file`, and turns a failure of DuckDB's reader into a UserError that names `path`, unless a
// retry may succeed.
void ReportReadErrors(const std::filesystem::path& path, const std::function<void()>& read_file);

}  // namespace tercet
