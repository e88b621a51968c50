// SQL that writes and reads Parquet files without changing any value.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/sql_type.h"

namespace tercet {

struct NamedColumn {
  std::string name;  // unquoted
  SqlType type;
};

std::string JoinSql(const std::vector<std::string>& items, std::string_view separator = ", ");

// A string literal that DuckDB's readers take as exactly this file, not as a glob pattern.
std::string QuoteInputPath(const std::filesystem::path& path);

// A select list that converts `columns` to their stored types. DuckDB would write a 128-bit integer as
// DOUBLE and round an INTERVAL, so those and all types of TypeKind::kOther are stored as text.
std::string FormatStoredColumns(const std::vector<NamedColumn>& columns);

// A parenthesized query that restores `columns` from `files`, in order. There may be no files.
std::string FormatParquetSource(const std::vector<std::filesystem::path>& files,
                                const std::vector<NamedColumn>& columns);

}  // namespace tercet
