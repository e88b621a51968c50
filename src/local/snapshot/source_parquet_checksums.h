// Verifies the optional page checksums of a Parquet file, which DuckDB's reader ignores.
#pragma once

#include <filesystem>

#include "local/task_database.h"

namespace tercet {

// Throws UserError naming `path` and the column if a page's header is malformed or its CRC-32 is wrong, and
// DuckDbError if the footer is unreadable. Of a file without checksums it reads one header per column chunk.
void VerifyPageChecksums(TaskDatabase& database, const std::filesystem::path& path);

}  // namespace tercet
