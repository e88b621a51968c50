// The file from which `tercet explain` plans without a running federation (docs/commands.md).
#pragma once

#include <filesystem>

#include "server/api/compile_input.h"

namespace tercet {

// Replaces `path` atomically.
void WriteManifestFile(const std::filesystem::path& path, const CatalogContent& content);

// A manifest may omit everything but `row_bound`. Throws UserError if the file does not match `federation`.
CatalogContent ReadManifestFile(const std::filesystem::path& path, const Federation& federation);

}  // namespace tercet
