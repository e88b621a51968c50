// Which files this process encrypts, and with which key (docs/encryption.md). GetSystemFileSystem,
// InputFileStream and DuckDB all open files through OpenStateFile, so no store deals with encryption.
#pragma once

#include "common/random_access_file.h"

namespace tercet {

struct StateEncryption {
  // Each absolute spelling of the node's state directory that the process uses, with a trailing slash.
  std::vector<std::string> path_prefixes;
  std::string data_key;

  // Whether `path` belongs to a ChecksummedStore, or is below a directory of rows or shares.
  bool CoversPath(std::string_view path) const;
};

// Applies to the files and the databases that are opened later. Null disables encryption. Both are
// thread-safe.
void SetStateEncryption(std::shared_ptr<const StateEncryption> encryption);
std::shared_ptr<const StateEncryption> GetStateEncryption();

bool IsEncryptedPath(std::string_view path);

// As OpenRawFile, but with the plaintext if IsEncryptedPath(path).
std::unique_ptr<RandomAccessFile> OpenStateFile(const std::filesystem::path& path, int flags,
                                                bool is_owner_only = false);

}  // namespace tercet
