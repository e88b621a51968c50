// Repairs a damaged file of the active coordinator from the passive one's copy, before the mirror replaces
// that copy.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace tercet {

// Whether the file of a ChecksummedStore can be read, and matches its checksum.
bool IsIntactValue(const std::filesystem::path& path);

// Overwrites each run of damaged or unreadable lines for which `copy` has intact lines at the same offset,
// and appends the intact lines of `copy` that are still missing. Returns whether the file has changed. Other
// appends may proceed meanwhile. Throws EnvironmentError.
bool RepairLedger(const std::filesystem::path& path, std::string_view copy);

// The content of the ledger at `path`, which it does not change. An unreadable block gets the bytes that
// `copy` has at its offsets, and beyond the end of `copy` a corrupt line. Throws EnvironmentError.
std::string ReadDamagedLedger(const std::filesystem::path& path, std::string_view copy);

}  // namespace tercet
