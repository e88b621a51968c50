// Formats answers through DuckDB, so that they equal its own output.
#pragma once

#include <filesystem>
#include <string>

#include "common/sql_type.h"

namespace tercet {

enum class AnswerFormat { kTable, kCsv, kJson, kParquet };

// The bytes of a file that holds `answer`. kCsv equals the output of DuckDB's `COPY ... (HEADER)`.
std::string FormatAnswer(const RowSet& answer, AnswerFormat format);
// Replaces `path` atomically.
void WriteAnswer(const RowSet& answer, AnswerFormat format, const std::filesystem::path& path);

}  // namespace tercet
