// Prepares the state directory of a node for encryption at rest (docs/encryption.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace tercet {

// LoadDataKey(config_directory). Also throws UserError if `state_directory` is encrypted with another data
// key than the result. Writes nothing.
std::optional<std::string> LoadStateKey(const std::filesystem::path& config_directory,
                                        const std::filesystem::path& state_directory);

// If there is a data key, encrypts the plaintext files in `state_directory` and calls SetStateEncryption.
// Call it before the node starts. An interruption leaves each file whole. Throws like LoadStateKey, also
// for a single encrypted file, before any write.
void EnableStateEncryption(const std::filesystem::path& config_directory,
                           const std::filesystem::path& state_directory);

}  // namespace tercet
