// SQL that writes and reads Parquet files without changing any value.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/sql_type.h"

namespace tercet {

struct IndexRange {
  size_t first = 0;
  size_t count = 0;
};

// DuckDB's virtual column with a row's index in its Parquet file.
inline constexpr std::string_view kRowNumberColumn = "file_row_number";

struct NamedColumn {
  std::string name;  // unquoted
  SqlType type;
};

std::string JoinSql(const std::vector<std::string>& items, std::string_view separator = ", ");

// A string literal that DuckDB's readers take as exactly this file, not as a glob pattern.
std::string QuoteInputPath(const std::filesystem::path& path);

// Parquet has no type for a 128-bit integer or an exact INTERVAL, so those and all types of TypeKind::kOther
// are stored as text.
bool IsStoredAsText(const SqlType& type);

// A parenthesized query that restores `columns` from `files`, in order. There may be no files.
// `rows` selects those rows of each file, and requires that no column is named kRowNumberColumn.
std::string FormatParquetSource(const std::vector<std::filesystem::path>& files,
                                const std::vector<NamedColumn>& columns,
                                std::optional<IndexRange> rows = std::nullopt);

}  // namespace tercet
