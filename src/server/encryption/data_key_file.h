// An organization's data key, wrapped with the master key that the same file declares (docs/encryption.md).
// `directory` is the one that has the nodes' configuration files.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace tercet {

// Exactly one member is not empty.
struct MasterKeySource {
  std::filesystem::path file;  // absolute, or relative to the data key file
  std::string command;         // for /bin/sh, in the directory of the data key file
};

std::filesystem::path GetDataKeyPath(const std::filesystem::path& directory);

// std::nullopt if `directory` has no data key file. Throws UserError if the file is invalid or the master key
// is wrong or missing, and EnvironmentError if its command fails.
std::optional<std::string> LoadDataKey(const std::filesystem::path& directory);

// Atomically replaces the data key file. Throws like LoadDataKey, and then leaves the file unchanged.
void SaveDataKey(const std::string& data_key, const MasterKeySource& source,
                 const std::filesystem::path& directory);

}  // namespace tercet
