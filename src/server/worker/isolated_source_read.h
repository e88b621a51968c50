// Reads a source file in a child process, so that a corrupt one cannot crash the worker.
#pragma once

#include <filesystem>
#include <string>

#include "server/isolation/isolated_call.h"

namespace tercet {

extern const IsolatedFunction kReadSource;

// Runs `sql`, which reads `path`. Throws UserError naming `path` if the file is at fault, and otherwise
// EnvironmentError.
void ReadSourceInChild(const std::filesystem::path& path, const std::string& sql,
                       const std::filesystem::path& scratch_directory);

}  // namespace tercet
