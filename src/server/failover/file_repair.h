// Repairs a damaged file of the active coordinator from the passive one's copy, before the mirror replaces
// that copy.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

namespace tercet {

// A range of the passive coordinator's copy.
using CopyReader = std::function<std::string(uint64_t offset, uint64_t byte_count)>;

// Whether the file of a ChecksummedStore can be read, and matches its checksum.
bool IsIntactValue(const std::filesystem::path& path);

// Overwrites each run of damaged lines for which the copy has intact lines at the same offset, and returns
// the number of such runs. Appends may proceed meanwhile. Throws EnvironmentError.
size_t RepairLedger(const std::filesystem::path& path, uint64_t copy_bytes, const CopyReader& read_copy);

}  // namespace tercet
