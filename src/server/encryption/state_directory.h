// Prepares the state directory of a node for encryption at rest (docs/encryption.md).
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

namespace tercet {

class Node;

// LoadDataKey(config_directory). Also throws UserError if `state_directory` is encrypted with another data
// key than the result. Writes nothing.
std::optional<std::string> LoadStateKey(const std::filesystem::path& config_directory,
                                        const std::filesystem::path& state_directory);

// If there is a data key, encrypts the plaintext files in `state_directory` and calls SetStateEncryption.
// Call it before the node starts. An interruption leaves each file whole. Throws like LoadStateKey, also
// for a single encrypted file, before any write. If plaintext files remain after those of the voter, calls
// `start_voter`, whose result lives until they are encrypted and may use only the voter's directory.
void EnableStateEncryption(const std::filesystem::path& config_directory,
                           const std::filesystem::path& state_directory,
                           const std::function<std::unique_ptr<Node>()>& start_voter);

}  // namespace tercet
