// Lets DuckDB read and write encrypted files: segments, uploads and its own spills.
#pragma once

#include "common/duckdb_api.h"

namespace tercet {

// Does nothing unless the process has a StateEncryption.
void RegisterEncryptedFileSystem(duckdb_api::Handle database);

}  // namespace tercet
