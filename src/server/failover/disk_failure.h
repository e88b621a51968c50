// Tells a failed device or file system from a full one, which causes no takeover (docs/failover.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace tercet {

// Opens the egress ledger for writing, and syncs it. Returns the error if it shows that
// `state_directory` can store nothing, however much space is freed.
std::optional<std::string> FindDiskFailure(const std::filesystem::path& state_directory);

}  // namespace tercet
