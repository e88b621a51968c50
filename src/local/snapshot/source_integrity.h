// Detects a source file that is incomplete, corrupt or still being written.
#pragma once

#include <filesystem>
#include <string>

namespace tercet {

// Decompresses every member of a file named *.gz or *.zst, because DuckDB's readers check neither the end of
// the stream nor its checksum. Throws UserError naming `path` if it is truncated, is corrupt or has trailing
// bytes. Ignores a file with another extension. Uses constant memory.
void VerifyCompressedFile(const std::filesystem::path& path);

// Identifies the present content of `path` by its inode, size and modification time. Empty if it is missing.
std::string GetFileVersion(const std::filesystem::path& path);
// Throws UserError naming `path` unless GetFileVersion still returns `expected_version`.
void CheckFileUnchanged(const std::filesystem::path& path, const std::string& expected_version);

}  // namespace tercet
