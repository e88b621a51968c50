// Reads a source file through DuckDB's readers, and maps its columns to those of a table.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "catalog/federation.h"
#include "local/task_database.h"

namespace tercet {

// By its extension, which may be followed by that of a compression format. Every other file is Parquet.
bool IsCsvFile(const std::filesystem::path& path);

struct RowRange {
  uint64_t first = 0;
  uint64_t count = 0;
};

// A FROM item with the columns of `table` under their positional names. Those of a Parquet file have the
// schema's types, and those of a CSV file are still text. `rows` applies to Parquet files only. Throws
// UserError if a column is missing or has a type that does not convert without loss.
std::string FormatSourceRows(TaskDatabase& database, const TableDefinition& table,
                             const std::filesystem::path& path, std::optional<RowRange> rows = std::nullopt);

// Calls `read_file`, and turns a failure of DuckDB's reader into a UserError that names `path`.
void ReportReadErrors(const std::filesystem::path& path, const std::function<void()>& read_file);

}  // namespace tercet
