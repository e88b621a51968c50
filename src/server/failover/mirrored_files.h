// Which files of a coordinator's state directory its standby copies, and how the two compare them.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "server/failover/protocol.h"

namespace tercet {

inline constexpr std::string_view kLedgerFileName = "egress.ledger";
inline constexpr std::string_view kVoterDirectoryName = "voter";
// It identifies a file of one machine: see ActivityMarker.
inline constexpr std::string_view kActivityDirectoryName = "activity";

// True for the egress ledger, the stall histories and DIRECTORY/KEY.value, except in the two directories
// above. The policies depend on each machine's federation file, and the log is copied by entries.
bool IsMirroredPath(const std::filesystem::path& relative_path);
// Whether it names the file of a ChecksummedStore.
bool IsValuePath(const std::filesystem::path& path);
// Relative to `state_directory`.
std::set<std::string> ListMirroredPaths(const std::filesystem::path& state_directory);
// Of the file's first `max_byte_count` bytes. The hash is empty if the file is missing or unreadable.
FileDigest ComputeFileDigest(const std::filesystem::path& path, uint64_t max_byte_count = UINT64_MAX);

}  // namespace tercet
